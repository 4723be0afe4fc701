# A snapshot has a value that was deleted before its start

**Finder.** An independent model that tested backups. Release 0.4.0 does not have it. It is open.

**Symptom.** A snapshot, a logged batch, a deletion and a second snapshot followed within 10 minutes. The second snapshot
had the deleted value in `coreN.batches`, and the steps of an erasure keep that snapshot.

**Cause.** A snapshot saves every batch since its oldest hold, because it cannot know which earlier snapshots of other
nodes belong to its backup.

| Option | Why it is no fix |
|---|---|
| Omit the cells that are deleted by now | Another node's earlier snapshot may have their older values, so the batch would be partial. |
| Save their tombstones instead | It needs a quorum read for each mutation, and a tombstone may be a part of a later batch. |
| No saved batches | Partial batches are wrong answers, which is worse. |

Neither of the first two was implemented. A fix may need a command that tells the nodes where a backup begins.

**Test.** `WholeBatchTest.KnownIssueSnapshotHasADeletedValueOfARetainedBatch`.
