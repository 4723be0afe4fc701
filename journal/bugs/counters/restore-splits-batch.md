# A restore returned a part of a counter batch

**Found by** an audit of the documents, and reproduced by an independent model.

**Symptom.** A batch at `ONE` was only in a snapshot, after its leader had lost its disk. The leader folded one of its counters, and the restore returned only the other.

**Cause.** The base hid the later version of its shard.

**Fix.** The empty disk starts a new [lineage](../../design/counter-lineages.md), which never folds the old groups. That also covers a disk that returns through `accept-data-loss`, or from a superseded copy.

**Open.** A deletion that timed out may likewise be only in a snapshot. Restored into its own table after the horizon has passed it, it can fall between the settled timestamps of a later batch. [Two remedies](../../design/counter-lineages.md#what-remains) were considered, and neither closes it.

**Tests.** `test_restore_returns_a_whole_batch_that_a_disk_had_lost`. Expected failure: `CounterBatchTest.KnownIssueRestoredDeletionThatNoReplicaHadSplitsALaterBatch`.
