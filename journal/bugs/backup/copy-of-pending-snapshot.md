# A copy of a pending snapshot returned deleted rows

**Found by** the model that made nodes [write pending snapshots](unwritten-automatic-snapshot.md).

**Symptom.** A node with a rolled-back disk wrote an automatic snapshot, which was copied before a witness reported the rollback. A restore of the copy returned purged rows.

**Cause.** Only `dropped_tables` recorded that the snapshot was pending.

**Fix.** The manifest records it too, until the witnesses have answered. A restore treats all replicated spans of such a copy as damaged, and `list-snapshots` shows it as `unverified`.

**Cost.** The manifest has version 6. The early copy of a sound disk needs `--include-damaged-spans` too, and counts towards no state.

**Test.** `FiveReplicaRestoreTest.CopyOfAPendingSnapshotRevivesNoDeletedRow`.
