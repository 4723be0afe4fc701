# An unverified keyspace made the automatic snapshots of others count as damaged

**Found by** an independent model that tested backups, with five processes.

**Symptom.** A node missed a `DROP` in a keyspace with three replicas. It returned beside a dead replica of another keyspace, which had two.
After the removal of that node, `check-restore` said `incomplete` instead of `quorum`, although no row was lost.

**Cause.** A snapshot was intact only if all live tables were verified, and the [early writing](unwritten-automatic-snapshot.md) waited for that.
With two replicas, only the removal ends the verification, and it changes the ring.

**Fix.** The verification of live tables no longer counts. It replays nothing to a dropped table, and a pending snapshot has a stricter check for a rollback:
each other replica of its keyspace must have observed the disk, or be removed. While the node is unverified, so must those of its live tables.
Until then its manifest is [pending](copy-of-pending-snapshot.md).
A known loss in any table still marks the snapshot as damaged, because recovery may have forgotten the dropped table's part of that loss.

**Cost.** A snapshot that counted as damaged at once can now stay pending for a replica of another keyspace.

**Tests.** `UnverifiedKeyspaceRestoreTest.*` and `UnverifiedSoleReplicaRestoreTest.*`.
