# erase-deleted-data left values in automatic snapshots, and a replay returned others

## How it showed

An independent model that tested the operator's tools found these after successful erasures on all nodes:

1. The values of a column that was dropped before a `TRUNCATE`, in the automatic snapshot.
2. The keys of partitions that were deleted before a `TRUNCATE`, in that snapshot, after the purge.
3. Deleted values in the log of an erased and restarted node, after a peer had restarted with another `cores` before its own erasure.

It also suspected that a snapshot with an unreadable manifest is skipped, which a test confirmed.

## Cause

The merge of a snapshot applied neither dropped columns nor a horizon, and saw only snapshots that could be loaded. A new core count copies
all unflushed records into new logs, whose cursors start at the first record, so delivered writes are replayed.

## Fix

The merge omits dropped columns. The command fails, and names the directory, if an unreadable snapshot has SSTables.

For the third case, the [notice](erasure-misses-copied-sstables.md) of an erasure makes the other replicas flush and save their cursors first.

The second case stayed open until a [later fix](erasure-beside-lagging-snapshot.md), and so did one that another independent model found: the snapshot of a replica that missed the deletion, and then the drop, keeps the values. The two depend on each other.
A tombstone must stay in a snapshot, because that of a lagging node may hold the rows that it covers, and may have been copied elsewhere. The lagging node's files are those of a run without the deletion,
and nothing is replayed to a dropped table. Only a repair between snapshots would remove the values; it was not built. The snapshots expire after a day by default, and the manual says which to delete earlier.

That model also found dropped columns in an automatic snapshot that was copied to another filesystem, and values that an unfinished logged batch wrote back after the erasure.
The copy now omits those columns. The erasure first completes the stored batches, for which it needs all replicas of the keyspaces that have had one.

## Tests

`test_snapshot_on_another_filesystem_has_no_dropped_column` and `StorageCommandTest.ErasureCoversAnUnfinishedLoggedBatch`.

In `test_erasure.py`: `test_erasure_covers_the_snapshot_of_a_later_truncate`, `test_erasure_reports_a_snapshot_with_a_corrupt_manifest` and `test_new_core_count_of_a_peer_returns_no_erased_value`.
