# Backups and snapshots had parts of logged batches

**Found by** an independent model that tested backups, one that tested counters, and an independent model that followed up the leads of other testers.

**Symptom.** Under load, 29 of 50 batches stayed partial after the restore of a backup, and 26 to 82 after that of snapshots.

**Cause.** Tables and nodes are read at different times, and nothing saved the batch log.

**Fix.** A hold retains the records of completed batches, and the backup saves their mutations. See [the design](../../design/whole-batches-in-backups.md).

**Cost.** The design has the measurements.

**Test.** `WholeBatchTest.*`.
