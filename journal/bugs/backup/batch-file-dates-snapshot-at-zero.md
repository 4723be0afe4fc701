# No snapshot beside logged batches passed `check-restore`

**Found by** an independent model that tested the operator's tools. Release 0.4.0 does not have it.

**Symptom.** With four nodes, three replicas and one purge round, 3 of 3 backups were `incomplete` for every table with two columns outside its key, even one that no batch wrote.
The live table refused a new snapshot too.

The same tester found the reverse. The snapshot of a node in a datacenter without replicas passed the check for purged deletions, and its batch file returned all 40 deleted rows.

**Cause.** That check covered only the node's own ranges. A batch file is [read at a quorum](../../design/batch-partitions-in-backups.md), which may lack a deletion at `ONE`. So the snapshot lowered the time of all its ranges and tables
to the least horizon of the ring. But a node has no horizon for the ranges of others, and that minimum was 0.

**Fix.** Before it reads those partitions, the node fetches the horizons of the others. The manifest lists the foreign ranges and the tables that its batch file has, each range with its own horizon.
The restore and `check-restore` examine them like the node's own.
The node's own ranges need nothing, because its data files have their deletions.

Reading at `ALL` would need no horizons, but a slow replica would lengthen the pause of the batches, and a down one would need this fix anyway.

**Cost.** One request to each node, if the keyspaces have a batch log.

**Tests.** `WholeBatchTest.SnapshotsUnderLoadAfterAPurgeRoundAreComplete`, `SnapshotWithOnlyABatchFileRevivesNoPurgedRow` and `SnapshotRecordsTheHorizonsOfOtherNodesForItsBatchFile`.
