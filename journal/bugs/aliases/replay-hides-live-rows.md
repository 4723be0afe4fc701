# The replay of a late batch hid live rows for a time

**Found by** an independent model that reproduced suspected losses.

**Symptom.** `QUORUM` reads briefly missed the last row of a partition of 4 MB.

**Cause.** The replay wrote the old table's partition tombstone with its first page, before the later pages had restored the rows that outlive it.

**Fix.** The tombstone and up to 1 MiB of items become part of the extended record, and so are atomic with the write. Further pages are written first, at `EACH_QUORUM`.
The first version kept 8 MiB. Such a record filled the send queue of 4 MiB, and failed a concurrent read in the test.

**Cost.** The extended record grows by up to 1 MiB. Beyond that, a list showed its loaded and its copied elements until the replay ended, which a [later fix](large-replay-doubles-list.md) prevents.

**Tests.** `LateBatchReplayTest.CopiedTombstoneFollowsTheRowsThatOutliveIt`.
