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

**Cost.** Such a read waits for the repair also with `read_repair = 'NONE'`. If every replica that is read stores more than the limit, the partition still counts as large.

**Tests.** `ShrunkPartitionTest.*` and `ShrunkPartitionRepairTest.*`.
