# check-restore reported partial tables as complete

## How it showed

An independent model that tested the operator's tools got `complete` with 83 of 200 rows after a restore had skipped a corrupt block, and with
139 of 200 values after a column was dropped, added again and restored from one snapshot. Another one got it with 344 of 400 rows
from one snapshot of a backup whose name an earlier backup had.

## Cause

A damaged snapshot counted towards `complete`. A receipt did not say which column ids the restore had written. Only names told backups apart.

## Fix

Only intact snapshots count. A receipt records the target's id for each column name, and is void once that name has another.
Two snapshots of one node prove two backups, and those of the other nodes count for the one that is nearer in time.

## Cost

`restores` has format version 2. Receipts of version 1 lack the ids, and count as before.

## Tests

`RestoreTest.CorruptSnapshotOfOneReplicaIsNotComplete` and `ColumnThatIsAddedAgainNeedsAllRestoresAgain`;
`RestoreTest.EarlierBackupOfTheSameNameDoesNotCompleteATable`.
