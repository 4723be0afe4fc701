# Deleted values survived an erasure in copied SSTables

## How it showed

An independent model that tested the operator's tools found them in the snapshot of a `TRUNCATE` that followed the deletion. It also found them on
a node that was rebuilt after its own erasure, from peers that had not had theirs.

## Cause

Both take whole SSTables, with the data that tombstones in other files cover.

## Fix

This is fixed only in part. The command names the snapshots of dropped and truncated tables, and the procedure says to delete them, and to repeat the erasure after a copy.
The command does not rewrite those snapshots, and does not notice a later copy.

## Cost

None.

## Tests

`StorageCommandTest.ErasureNamesTheSnapshotOfALaterTruncate`. Expected to fail: `test_erasure_covers_the_snapshot_of_a_later_truncate` and
`SmallFileErasureTest.RebuildDuringAnErasureCopiesNoDeletedValue`.
