# Undoing a `DROP KEYSPACE` can still restore half of a batch over two keyspaces (open)

**Found by** an independent model that tested the [previous fix](undone-keyspace-drop-has-refused-batch.md), on real processes. Earlier builds have both cases too. The causes are from reading the code, and no fix was tried.

| Case | Partial batches in two runs | Cause | Possible fix |
|---|---|---|---|
| The other keyspace has one replica, which is down | 13 and 12 | The replay applies the parts of the first keyspace although it cannot copy the record to the other. The drop removes the only row of the record | Apply no part until all rows are stored, or let the restore complete the surviving keyspace |
| The snapshots of a `TRUNCATE` in the other keyspace are pending | 26 and 7 | The dropped log is released once its own keyspace's snapshots are written, although an earlier snapshot still needs its records | Keep the log until all earlier snapshots are written |

With `DROP TABLE`, which keeps the log, neither case had a partial batch. The clients of those batches had got a timeout.

**Test.** `DroppedTableBatchTest.KnownIssue*` is the expected failure of the first case.
