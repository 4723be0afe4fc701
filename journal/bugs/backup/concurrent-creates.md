# Concurrent commands ruined a complete backup

**Found by** an independent model that tested backups, and one that tried field scenarios.

**Symptom.** Cron on two nodes gave two `create` commands one name. One succeeded, and the restore wrote 0 of 2,000 rows. In other runs all failed, and the backup never resumed.

**Cause.** Each command wrote its own `plan`, `id` and indexes to the same names, and checked before it overwrote.

**Fix.** All objects are below the backup id. The commands join the backup whose hold is first in the metadata log. See [the design](../../design/backup-identity.md).

**Cost.** The commands do not divide the work, so some segments are saved twice.

**Test.** `BackupCreationTest.ConcurrentCommandsCompleteOneBackup`.
