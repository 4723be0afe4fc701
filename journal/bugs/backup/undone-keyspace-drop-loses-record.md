# Undoing a `DROP KEYSPACE` still restored half of a batch over two keyspaces

**Found by** an independent model that tested the [previous fix](undone-keyspace-drop-has-refused-batch.md) on real processes (cases 1 and 2), and by reading the code during this fix (3 and 4).
The clients of those batches had got a timeout, and `check-restore` said `complete`. Each record had only its first row, in the dropped keyspace.

| Case | Partial batches | Cause | Fix |
|---|---|---|---|
| 1. The other keyspace has one replica, which is down | 13 and 12 | The replay applied the parts of the first keyspace although it could not copy the record to the other | It applies no part until all rows are stored |
| 2. The snapshots of a `TRUNCATE` in the other keyspace are pending | 26 and 7 | The dropped log was released with its own keyspace's snapshots | A `DroppedBatchLog` stays until all snapshots that were pending at its drop are written |
| 3. A replay runs during the drop | 1, simulated | It copied the row to the surviving log after the snapshots had read that | The copy carries its schema epoch, so a replica that knows of the drop refuses it |
| 4. As 1, but `DROP TABLE` precedes `DROP KEYSPACE` | Not counted | The table's snapshot relied on a replay that the second statement prevented | The node marks that snapshot, and its restore is `incomplete` |

A dropped log now lists the tables that outlived it. That replaces the order of the pending snapshots, which forgot a table once its snapshot was written.

**Rejected, by reasoning.** Handing the records of a dropped log to the surviving one would make case 4 whole. But purge rounds do not read a dropped log, so they can pass such a record,
and a replica that missed a record's deletion would repeat a completed batch in an alias's new table.

**Cost.** While the bucket of one keyspace has no quorum, the replay also delays the parts in the others. `dropped_tables` has format version 6.
The mark of case 4 does not consult the surviving log, so it also hits a batch that is completed from there. A copy of the snapshot from before the second statement lacks it.

**Tests.** In `DroppedTableBatchTest`: `UndoneDropOfAKeyspaceBesideADownNode*`, `DroppedLogOutlasts*`, `ReplayThatRunsDuring*` and `DropOfTheOnlyRecord*`. `DropOfALogWithCompletedBatches*` is the control of the last.
