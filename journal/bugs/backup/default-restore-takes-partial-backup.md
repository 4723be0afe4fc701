# The default restore took the backup of one table

**Found by** an independent model that followed the leads of other testers.

**Symptom.** After a backup of the cluster and then one with `--table`, `restore` succeeded with 1 of 3 tables.

**Cause.** The latest backup was chosen whatever it held.

**Fix.** The choice is refused if an earlier backup has a requested table that the latest one's selection omits. Refusing all backups with a selection would hit operators who always save one keyspace, and refusing any missing table would hit each daily refresh.

**Cost.** `--name` in that case. A backup of 0.4.0 records no selection, so there a dropped table has the same effect, unless the backup has a batch log.

**Test.** `BackupChoiceTest.BackupOfASelectionIsNotTheLatestOfOtherTables`.
