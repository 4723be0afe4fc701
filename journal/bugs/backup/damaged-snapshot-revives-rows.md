# The automatic snapshot of a damaged disk revived deleted rows

## How it showed

An independent model that tested the operator's tools dropped a table while one node was down. That node returned with an old disk, or without the SSTable
of some tombstones. Restoring the automatic snapshots brought deleted rows back.

## Cause

Recovery discards a damaged span of a live table, because its peers may have purged the tombstones. It only forgets the losses of a dropped one, and could do so
before the node had noticed the drop.

## Fix

Losses are collected from the start of the node, and the snapshot records their spans. A restore omits them if they had other replicas, and says so.
They stay in the snapshot, because they may hold the last copy of a write: `--include-damaged-spans` writes them.

The verification at a start covers only existing tables, so a node could write the snapshot before it learned of its rollback. Unless the drop followed the verification,
the snapshot now stays pending until each other replica of the keyspace has observed the disk.

An independent model that tested restores found that a node without any range of a keyspace counted as unreplicated, so its leftover rows were restored.
The replication factor of the snapshot's schema now decides (`FormerReplicaOriginTest`). With a factor of 1 such rows may be the only copy, and are still restored.

## Cost

The manifest has format version 4, and `dropped_tables` version 3. A pending snapshot of a restarted node waits for a replica that is down, as a restore does.

## Tests

`RestoreTest.NodeThatLostItsTombstonesRevivesNoRowOfADroppedTable` and `FiveReplicaRestoreTest.RollbackThatIsNoticedLateRevivesNoRowOfADroppedTable`.

The wait caused [another bug](unwritten-automatic-snapshot.md), so the files are now written before it.
