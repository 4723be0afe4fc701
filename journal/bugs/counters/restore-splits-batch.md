# A restore returned a part of a counter batch

**Found by** an audit of the documents, and reproduced by an independent model.

**Symptom.** A batch at `ONE` was only in a snapshot, after its leader had lost its disk. The leader folded one of its counters, and the restore returned only the other.

**Cause.** The base hid the later version of its shard.

**Fix.** The empty disk starts a new [lineage](../../design/counter-lineages.md), which never folds the old groups. That also covers a disk that returns through `accept-data-loss`, or from a superseded copy.

**A deletion** that timed out may likewise be only in a snapshot. Restored into its own table after the horizon had passed it, it fell between the settled timestamps of a later batch.
[Two remedies](../../design/counter-lineages.md#what-remains) that keep the restore do not close that, so it is now refused before its first write, under two conditions:

1. The snapshot cannot show that all replicas had its writes. Otherwise a table lacks its deletion only after all of them were rolled back, which starts new lineages above it.
2. The deletion would remove a total of the table.

A test for the split itself, by the row set ids on both sides of the tombstone, was rejected: folds erase those ids, and a batch can follow the test.

**Cost.** A snapshot with counters waits for one more delivery. Without that confirmation, its restore into its own table reads each partition that has a deletion.
Release 0.4.0 confirmed only the deliveries to the snapshot's node, which counts as sufficient.

**Tests.** `test_restore_returns_a_whole_batch_that_a_disk_had_lost` and `CounterBatchTest.RestoredDeletionThatNoReplicaHadSplitsNoLaterBatch`.
