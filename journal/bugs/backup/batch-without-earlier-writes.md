# A backup had a batch without the writes that preceded it

**Finder.** An independent model that tested backups. Release 0.4.0 does not have it.

**Symptom.** A backup read a partition with row 1. A client then deleted the partition, and wrote row 2 in a logged batch. The
restore had both rows. No write from before the backup is lost.

**Cause.** The backup added the mutations of held batches to the partitions as it had read them.

**Fix.** It saves the present states of those partitions instead, in [rounds](../../design/batch-partitions-in-backups.md).

**Tests.** `BatchPartitionTest.*`, the backup campaign, and `RestoredBatchTest.BackupHasTheDeletionThatPrecededABatch`.
