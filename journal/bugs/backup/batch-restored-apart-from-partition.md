# A restore wrote a saved batch apart from its partition

**Finder.** The author of [whole batches in backups](../../design/whole-batches-in-backups.md), in a review of that
change. No release has it. It is partly open.

**Symptom.** During a restore, or after a failed one, a read returned only the rows that a logged batch had added to a
partition. Those can include a row whose later deletion is in the saved partition.

**Cause.** The saved mutations are separate writes. A cluster restore ran their segments beside those of the ring. In a
snapshot's restore, each core wrote its batch file as soon as it had read its own data file.

**Fix.** Both restores write all partitions to all replicas first, and no batch if that fails. The cost is one wait for
the slowest job or core.

**Tests.** `RestoredBatchTest.Failed*RestoreWritesNoBatchWithoutItsPartition`.

**Still open.** `RestoredBatchTest.KnownIssue*Before*` show the first two cases.

| A read sees | What a fix needs |
|---|---|
| The partition as it was saved, with only some of the batches that followed | A merge of the mutations into their partitions. They are saved in the order of the batch logs, so either the backup sorts them by token, or each job of a restore reads all of them. |
| A batch without its partition, which only the snapshots of other nodes have | A step after the restores of all nodes. Omitting the mutations for other nodes would leave batches partial for good. |
| A batch without its partition, which the restore has omitted for a value that is too large | The keys of all omitted partitions. That restore fails. |
