# A restore could not create a valid table

**Found by** an independent model that tested backups.

**Symptom.** A verified backup failed for a table with 4,000 columns that `ALTER TABLE` had added, or with 16 nested tuples.

**Cause.** The restore parsed the output of `DESCRIBE`. One statement is limited to 256 KiB, and `frozen<>` doubles the depth of the text.

**Fix.** The changes are built from the saved objects, in steps of 64 KiB. A snapshot's `schema.cql` is still text, so such a table must be created by hand for it.

**Cost.** If the command fails between two steps, its repetition asks for the missing columns; dropping the table is easier.

**Test.** `ClusterRestoreTest.ObjectsThatNoSingleStatementCreatesAreRestored`.
