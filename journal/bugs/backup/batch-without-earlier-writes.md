# A backup has a batch without the writes that preceded it

**Finder.** An independent model that tested backups. Release 0.4.0 does not have it. It is open.

**Symptom.** A backup read a partition with row 1. A client then deleted the partition, and wrote row 2 in a logged batch. The
restore had both rows. No write from before the backup is lost.

**Cause.** The backup adds the mutations of held batches to the partitions as it has read them.

**Options, none of them implemented.** Saving the present state of those partitions adds parts of further batches, and so does
not end under load. Retaining every write costs each request. Saving no batches brings back
[partial ones](partial-logged-batches.md), which affected up to 58% of the concurrent batches.

**Test.** `RestoredBatchTest.KnownIssueBackupHasABatchWithoutTheDeletionThatPrecededIt`.
