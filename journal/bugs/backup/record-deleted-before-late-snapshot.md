# A replay deleted the record that only a late snapshot would have saved

**Found by** reading the code during a [related fix](undone-keyspace-drop-loses-record.md), and reproduced in the simulator.

**Symptom.** One node wrote its snapshot of a dropped table 30 s late. After the restore, 11 of 20 timed-out batches were only in the surviving table, and `check-restore` said `complete`.

**Cause.** That node had stored the records before it learned of the drop. The other replicas refused them, wrote their snapshots, and then got them by catch-up.
The replay applied the surviving parts, and deleted each record because every quorum had a node with a snapshot.

**Fix.** The deletion waits for the snapshots of all replicas of the record, also of those that are down.

**Cost.** The reduced records of interrupted batches stay while one of their replicas is down or has a pending snapshot, and `erase-deleted-data` fails on all nodes meanwhile.
They no longer make each pass of the replay read the log from their time on, which would have grown for the whole outage. So their deletion can take 10 more minutes.

**Test.** `DroppedTableBatchTest.RecordOutlastsTheLateSnapshotOfItsOnlyReplicaAtTheDrop`. `RecordOutlastsTheDelayOfTheSnapshots` had expected the deletion beside a dead replica, and now expects it after that one's return.
