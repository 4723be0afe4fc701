# An erasure succeeded beside the snapshot of a lagging replica

**Found by** independent models that tested the operator's tools; see the [first fix](erasure-gaps-in-snapshots-and-replay.md).

**Symptom.** After successful erasures on all nodes, an automatic snapshot had the values of a deletion that its node had missed. Another had a key whose tombstone the table would have purged.

**Cause.** Neither catch-up, repair nor purging reaches a dropped table, and the lagging node's files are those of a run without the deletion.

**Fix.** The erasure compares a digest of each automatic snapshot's values with those of its other replicas, and searches it for purgeable tombstones with keys. If either check fails, so does the command, which names the snapshot.
It removes neither, because the snapshot may be the only way to undo the drop.

These were compared by reasoning:

| Option | Verdict |
|---|---|
| Record at the drop whether the node was caught up | A deletion can be in flight, and a node does not know what it has missed. |
| Refuse every replicated automatic snapshot | Each `TRUNCATE` would block erasures for a day. |
| Repair the snapshots | It needs a transfer between snapshots, and data files that can be replaced atomically with their manifest. |
| Purge the tombstones in the merge | The batch file of a node that is no replica may have a value that such a tombstone covers. |

**Cost.** A node reads each automatic snapshot once for its own erasure, and once for that of each other replica. Writes that were in flight at the drop, or expired values that only some replicas have compacted, also
make the digests differ. A tombstone above the floor of the drop never becomes purgeable, so its key stays until the snapshot expires. The check starts once all nodes are upgraded.

**Tests.** `StorageCommandTest.ErasureNamesTheSnapshot*`, `SnapshotErasureTest.*` and `test_erasure_names_a_later_snapshot_with_a_purged_key`.
