# A snapshot held a part of a dropped column, or all of one that was dropped earlier

## How it showed

An independent model that tested the operator's tools dropped a column during the snapshots: they succeeded with 28 of its 2,000 values.
The snapshot of a node that was cut off revived a column that had been dropped before. Both restores were reported as complete.

## Cause

The final check compared only table ids, although a scan omits dropped columns. The node never confirmed that its schema was current.

## Fix

A snapshot first catches up with the metadata log. At its end, every core checks the column ids and types. It also fails after a loss of data
that was recovered meanwhile, with which another independent model revived deleted rows.

A drop between the snapshots of two nodes is invisible to both. So the receipt of a restore lists the snapshot's column ids, and
`check-restore` names a column that only some snapshots have.

A node that missed the drop of a column and then of its table wrote the automatic snapshot with its own last schema, and a restore returned the column.
From feature level 3, the type history has the dropped column ids of the last 1,000 dropped or truncated tables that had any, and the snapshot's schema omits them.

## Cost

`snapshot` needs the metadata quorum. `--allow-stale-schema` exists so that data can still be saved from a cluster that has lost it.

## Tests

`SnapshotTest.FailsIf*`, `SnapshotTest.NodeThatMayHaveMissedADropSavesNoIntactSnapshot`, `RestoreTest.NodeThatMissedAColumnDropRevivesNoValueOfADroppedTable` and
`RestoreTest.ColumnThatWasDroppedBetweenSnapshotsIsNotComplete`.
