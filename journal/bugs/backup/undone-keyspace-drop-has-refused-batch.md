# Undoing `DROP KEYSPACE` restored half of a batch that was never applied

**Found by** an independent model that tested the [previous fix](undone-drop-has-partial-batch.md), of which it is a regression.

**Symptom.** Logged batches wrote two keyspaces, and the dropped one had the first row of their records. In 5 of 5 rounds, 3 to 13 batches were
only in the restored keyspace, and `check-restore` said `complete`.

**Cause.** The surviving keyspace had refused the second row, so no part was applied. The snapshot still saved the first row, which no replay would read.
Likewise, if both keyspaces were dropped before the first snapshot was written, each snapshot read a different log.

**Fix.** A record of a dropped log is omitted if a table of its batch has outlived that log. A snapshot also reads the logs that were dropped after its table,
so all snapshots of a node decide by the same row. Copying the record to the surviving log was rejected: a snapshot can be hours late, and would need a quorum.

**Left open.** A replay could copy the first row to the surviving log after the snapshots had read that. A [later fix](undone-keyspace-drop-loses-record.md) closed this.

**Tests.** `DroppedTableBatchTest.UndoneDropOfAKeyspaceOmitsTheBatchesThatASurvivingOneRefused` and `UndoneDropsOfTwoKeyspaces*`.
