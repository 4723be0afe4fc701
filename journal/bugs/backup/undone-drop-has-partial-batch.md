# Undoing a `TRUNCATE` or `DROP` restored half of a logged batch

**Found by** an independent model that tested the operator's tools. Release 0.4.0 has it too.

**Symptom.** Clients sent logged batches during the statement. After the restore of the automatic snapshots on five nodes, 5 or 6 of 6 rounds had
batches with one of their two rows, and `check-restore` said `complete`.

**Cause.** The replicas refused the remaining parts. The replay skipped the mutations of a former table id and deleted the record, and the snapshot had only the table's files.

**Fix.** Each node [saves the unfinished batches](../../../docs/internals/backup.md#dropped-tables) of its own batch logs with the snapshot. Two rules make those complete:
a replica refuses a record after the drop, and a replay deletes none before the snapshots are written.

These were compared by reasoning:

| Option | Verdict |
|---|---|
| Report `incomplete` for any keyspace with a batch log | It would hit nearly every undo, and offer no remedy. |
| Stop and complete the batches before the statement | It needs a durable fence with an expiry. A `DROP` must also work on full disks, where no batch completes. |
| Start a backup hold with the statement | The log of a dropped keyspace cannot be read at a quorum, and purging would stop for minutes after each drop. |
| The replay appends to a finished snapshot | A copy or restore in the first 10 s would lack the batch. |

**Cost.** The write of a record is repeated if another schema change intervenes. Each snapshot of a dropped table reads the node's batch logs, if its
keyspace has one. The node does not know whether a saved value was deleted on other nodes, so `erase-deleted-data` refuses a snapshot that has any.
If a replica [cannot write](record-deleted-before-late-snapshot.md) its snapshot, such a record stays, in a [reduced form](pending-snapshot-blocks-alias.md), until they are written or deleted.

**Tests.** `DroppedTableBatchTest.*`.
