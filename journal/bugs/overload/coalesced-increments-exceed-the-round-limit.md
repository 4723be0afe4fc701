# Coalesced increments exceeded the limit of a round

**Found by** a tester of the [bound on counter rounds](counter-rounds-exhaust-memory.md). Of 200 concurrent increments of one counter each, in different rows of 1,000 counters, 199 got `Overloaded`.

**Cause.** A leader merged up to 32 KiB of deltas, and applied the limit of 65,536 counters to all of their rows. Such a round could also exceed a commit log segment.

**Fix.** A request joins a batch only while its distinct rows times the table's columns stay within 16,384. Increments of one row still share a round. Tables of up to 16 columns skip the count.
Splitting a failed round was rejected on paper: it repeats the reads, and needs a status for each request.

**Cost.** A busy partition of a wide table takes more rounds, even if its rows use few of the columns.

**Test.** `WideCounterTest.CoalescedIncrementsStayWithinTheLimitOfARound`.
