# A restore overwrote a table that was in use

**Found by** an independent model that tested backups.

**Symptom.** Without any flag, another cluster's backup deleted or overwrote 100 of 101 live rows. An older backup, restored into a restored table, returned a deleted row.

**Cause.** The only check was that for purged deletions, which a young or held table passes.

**Fix.** A table must have no cell and no tombstone, or an unfinished [claim](../../design/restore-claims.md) of the same restore.

**Cost.** A scan of each existing table, which ends at its first item, and two entries in the metadata log. Repeating a finished restore is refused too.

**Test.** `ClusterRestoreTest.TableWithAnyItemIsRefused`, `RestoredTableIsInUse` and `OnlyOneOfTwoConcurrentRestoresWrites`.
