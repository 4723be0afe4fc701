# An automatic snapshot was not written beside a dead replica

**Found by** an independent model that tested restores.

**Symptom.** A node missed a `DROP`, and returned while another replica was dead. Its snapshot expired unwritten. If the dead node was removed first,
the snapshot counted as damaged, and the restore was `incomplete` instead of `quorum`.

**Cause.** The [check for a rollback](damaged-snapshot-revives-rows.md) delayed the writing until each other replica had answered or had been removed.
The snapshot then described the ring after the removal, of which the node lacked ranges.

**Fix.** The node writes the snapshot at once, and keeps it pending. When the replicas have answered, it adds the spans that it has since found lost to the manifest.
`restore` refuses the snapshot until then. Rejected: waiting for fewer replicas, since the one that answers may have lost its own disk.

**Cost.** It caused [another bug](copy-of-pending-snapshot.md) in copies of a pending snapshot.

**Tests.** `DeadWitnessRestoreTest.*`. `FiveReplicaRestoreTest.RollbackThatIsNoticedLateRevivesNoRowOfADroppedTable` fails without the update of the manifest.
