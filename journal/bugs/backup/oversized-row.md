# A backup omitted the columns of a row above 127 MiB

**Found by** an independent model that tested backups.

**Symptom.** `create`, `verify` and `restore` succeeded, but the backup of a 130 MiB map had 0.1 KiB.

**Cause.** The scan saved the placeholders that a replica returns for such a row.

**Fix.** A placeholder fails the backup, with the table, the token and the key.

**Cost.** One such row fails every cluster backup of its table. Snapshots save it. Reading a row in parts would need a new kind of read.

**Test.** `test_oversized_row_fails_the_backup`.
