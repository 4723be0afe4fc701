# A restore wrote a saved batch apart from its partition

**Finder.** The author of [whole batches in backups](../../design/whole-batches-in-backups.md), in a review of that
change. No release has it.

**Symptom.** During a restore, or after a failed one, a read returned only the rows that a logged batch had added to a
partition. Those can include a row whose later deletion is in the saved partition.

**Cause.** The saved mutations were separate writes. A cluster restore ran their segments beside those of the ring. In a
snapshot's restore, each core wrote its batch file as soon as it had read its own data file.

**First fix.** Both restores wrote all partitions before any batch. A read could still see a partition without its later
batches, or a batch whose partition was in another node's snapshot, or had been omitted for its size.

**Fix.** Backups now have [whole partitions](../../design/batch-partitions-in-backups.md) instead of mutations, and restores
write those later states first. A backup from a development build before this change restores to the same result, but
shows its mutations before their partitions.

**Tests.** `RestoredBatchTest.*`.
