# A snapshot had a value that was deleted before its start

**Finder.** An independent model that tested backups. Release 0.4.0 does not have it.

**Symptom.** A snapshot, a logged batch, a deletion and a second snapshot followed within 10 minutes. The second snapshot
had the deleted value in `coreN.batches`, and the steps of an erasure keep that snapshot.

**Cause.** A snapshot saved the mutations of every batch since its oldest hold, because it cannot know which earlier snapshots of other
nodes belong to its backup.

**Fix.** It saves the [present states](../../design/batch-partitions-in-backups.md) of their partitions instead.

**Test.** `WholeBatchTest.SnapshotHasNoDeletedValueOfARetainedBatch`.
