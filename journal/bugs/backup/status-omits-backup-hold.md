# The status omitted a backup hold

**Finder.** The author of [backup holds](../../design/whole-batches-in-backups.md). No release has it.

**Symptom.** After a failed backup, purging waited and `erase-deleted-data` was refused for up to two hours, while `status`
named no wait.

**Cause.** Nothing described the holds of the schema.

**Fix.** In a cluster with a batch log, `status` lists each hold, with its remaining time. A hold is not among the
`problems`, since each healthy backup has one.

**Test.** `WholeBatchTest.StatusNamesAHoldUntilItsRelease`.
