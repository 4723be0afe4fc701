# Replicas queued large results without a limit

**Found by** the [inventory of allocations](../../design/controlled-allocations.md). 300 uncached reads of 1 MB, whose coordinator was then paused, took a replica of 128 MiB to 436 MiB.

**Cause.** A replica checked its send queue only when a call arrived. All of these had arrived before the first had a result.

**Fix.** It checks again before a response of over 16 KiB to a read, a forwarded read, a multi-read or a scan, and answers `overloaded` instead. The peak was then 154 MiB, as when idle.

The first limit was 16 MiB for each connection, although a coordinator with gigabytes for each core admits more. It is now an eighth of the core's memory, if that is more.

**Cost.** A burst of large uncached reads that the coordinator has underestimated can fail on a slow link, as cached ones did before.

**Tests.** `test_responses_for_a_paused_coordinator_stay_within_the_memory_limit` for the first kind, and `LargeResponseTest` for the others, also on healthy and slow links.
