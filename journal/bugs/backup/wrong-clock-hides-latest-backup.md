# A wrong clock hid the latest backup

**Found by** an independent model that tested backups.

**Symptom.** A node that was a day ahead ran `create`. `restore` then preferred that backup to a later one: 100 of 200 rows, with status 0.

**Cause.** The local clock dated the backup, and only that date chose it.

**Fix.** `create` needs a verified clock. That still allows an error of the purge margin, and old backups keep their dates. So the choice is refused if the latest date is in the future, or if another backup of that cluster has a later schema. Each backup commits a hold, which orders it in the metadata log.

**Cost.** `--name` in those cases.

**Test.** `BackupChoiceTest.ClockWithinTheMarginHidesNoBackup` and `BackupFromTheFutureIsNotTheLatest`.
