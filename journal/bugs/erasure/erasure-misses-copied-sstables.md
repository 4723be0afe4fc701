# Deleted values survived an erasure in copied SSTables

## How it showed

An independent model that tested the operator's tools found them in the snapshot of a `TRUNCATE` that followed the deletion. It also found them on
a node that was rebuilt after its own erasure, from peers that had not had theirs.

## Cause

Both take whole SSTables, with the data that tombstones in other files cover.

## Fix

The command merges the linked SSTables of each snapshot into data files, replaces the manifest, and then removes the links. It also evicts
the cached partitions without live rows, and saves the list of cached keys again.

A node with an empty disk cannot know that it had been erased. So an erasure first sends a notice to the other nodes, which record it in their purge state, and from then on merge
all files that they stream. The record never ends: a node cannot know whether a peer's later erasure was for a later deletion. Merging in every cluster was rejected, because whole files
are what makes [streaming](../../design/streaming.md) fast.

A tombstone needs its key until it is purged, so no erasure can remove that earlier.

## Cost

The erasure needs three times a linked snapshot's size as free space, or fails. The snapshot is then uncompressed. Large partitions leave the cache.
Once a cluster has had an erasure, its joins and rebuilds merge all data, as between different core counts. An erasure needs the other replicas. `purge_state` has version 3.

## Tests

`StorageCommandTest.ErasureMergesTheSnapshotOfALaterTruncate`, `StorageCommandTest.ErasureAfterThePurgeLeavesNoCachedKey` and
`test_erasure_covers_the_snapshot_of_a_later_truncate`; `SmallFileErasureTest.RebuildDuringAnErasureCopiesNoDeletedValue` and `StorageCommandTest.ErasureFailsBesideAReplicaThatIsDown`.
Expected to fail: `test_erasure_removes_the_key_of_a_deleted_partition`.
