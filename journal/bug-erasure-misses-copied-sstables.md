# Deleted values survived an erasure in copied SSTables

## How it showed

An independent model that tested the operator's tools found them in the snapshot of a `TRUNCATE` that followed the deletion. It also found them on
a node that was rebuilt after its own erasure, from peers that had not had theirs.

## Cause

Both take whole SSTables, with the data that tombstones in other files cover.

## Fix

The command merges the linked SSTables of each snapshot into data files, replaces the manifest, and then removes the links. It also evicts
the cached partitions without live rows, and saves the list of cached keys again.

The join and the rebuild are open. A node with an empty disk cannot know that it had been erased, and its source cannot know that it is next.
A source could merge all files that it streams, but whole files are what makes [streaming](streaming.md) fast. Tombstone statistics do not select fewer, because they
include TTLs. An erasure that the metadata log records for the whole cluster would limit the merging to its duration; that was not built.

A tombstone needs its key until it is purged, so no erasure can remove that earlier.

## Cost

The erasure needs three times a linked snapshot's size as free space, or fails. The snapshot is then uncompressed. Large partitions leave the cache.

## Tests

`StorageCommandTest.ErasureMergesTheSnapshotOfALaterTruncate`, `StorageCommandTest.ErasureAfterThePurgeLeavesNoCachedKey` and
`test_erasure_covers_the_snapshot_of_a_later_truncate`. Expected to fail: `test_erasure_removes_the_key_of_a_deleted_partition` and
`SmallFileErasureTest.RebuildDuringAnErasureCopiesNoDeletedValue`.
