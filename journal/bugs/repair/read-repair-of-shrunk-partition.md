# Read repair split the batch that had shrunk a partition

**Found by** an independent model that tested replication.

**Symptom.** A replica missed the batch that deleted a partition of 400 KB and inserted two rows. After a read of one of them, that replica showed only this row.

**Cause.** Read repair copied only the slice if any replica's version exceeded the limit of atomic repair, even if the other version's tombstone covered all of it.
For the same reason, a read of the whole partition ended at that replica's byte limit, and the query joined it with a second read.

**Fix.** If a version has reached the limit only with outdated data, the resolver first writes the merge of the complete versions, which holds only whole batches, and then
reads the partition again. A result that such a version has cut short takes that path too.

A repair that the stale replica led had the same defect: it cut the partition into chunks, and its peers applied those bounds to their small versions. A peer now
sends all of a partition that is small on its side, which costs it one more read of 256 KiB for each large partition.

**Rejected.** Reading the large version to its end takes unbounded time, and its later parts can hold half of a concurrent batch.

**Cost.** Such a read waits for the repair also with `read_repair = 'NONE'`.

## Every version is large

Each replica can exceed the limit with data that only another has deleted, so none has a complete version to start from.

**Fix.** While the merge of what was read stays below the limit, read repair reads the partition again from its start with twice the byte limit, up to 4 MiB.
A repair that finds a difference in a partition that it has cut first merges that partition page by page, and stops once the merge exceeds the limit. It repeats that until two
results are equal, since a read that has a part of a concurrent batch is followed by one that has all of it. All participants then store the merge as one mutation.

**Failed attempts.** A repair that called a coordinator's read at `ALL` copied rows of many megabytes at once, and overflowed the commit log queue.
One that fetched the pages whole, and not by their hashes, transferred 29% of a partition of which 1% differed.
A core remembered only one partition with a version above 4 MiB. An independent model that reviewed this fix found that concurrent reads of 24 such partitions repeated
the large reads for each page, and timed out. A core now remembers up to 1,024, each for one second.

**Cost.** Such a read transfers up to 7.5 MiB more from each replica, and a core runs few of them at a time. A repair compares the first 256 KiB of a large, differing partition twice.

**Still open.** Versions above 4 MiB count as large: paging through them in a read would make slices behind a large deletion time out.
If the partition changes during each of a repair's four merges, the last is stored, and can hold a part of a batch that arrived during it.
Pulls and repairs of two replicas had the same defect, and were [fixed later](../batches/pull-splits-batch.md).

**Tests.** `ShrunkPartitionTest.*`, `ShrunkPartitionRepairTest.*` and `LargeVersionsTest.*`. Read repair now [copies larger partitions atomically](../../design/bounded-read-repair.md).
