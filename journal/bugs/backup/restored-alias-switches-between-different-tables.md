# The rollback of a restored alias lost rows

**Found by** an independent model that tested backups, and one that followed its leads.

**Symptom.** After the restore of a backup or of snapshots that were taken under load, a switch of the alias changed 50 of 50 rows, or removed up to 363.

**Cause.** The tables are saved at different moments, and a plain write through an alias leaves no record from which both could be completed. The restore recreated `ALSO WRITE`.

**Fix.** `schema.cql` and the restore give an alias only its read table, except [for late writes](restored-alias-refuses-late-writes.md). A restore is refused if an existing alias could switch between two of its tables, as one from the `schema.cql` of 0.4.0 can.

**Cost.** A refresh that a restore interrupts starts again, and has no rollback.

**Test.** `ClusterRestoreTest.AliasOmitsATableThatItCouldOnlySwitchTo` and `TablesBetweenWhichAnAliasCanSwitchAreRefused`. The backup campaign tries a switch after each restore.
