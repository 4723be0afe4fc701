# A column that was added during a backup was lost

**Found by** an independent model that tested the operator's tools; the failure after `ALTER TYPE` by an independent model that tested backups.

**Symptom.** An application added a column during a backup or snapshot, and moved values to it. 614 to 635 of 1,000 restored rows had neither value. A field that was added to a user type failed a backup for good.

**Cause.** The manifest had the schema of the start, and a restore drops the cells of other columns.

**Fix.** The manifest and `schema.cql` get the columns and user types of the end.

**Cost.** A snapshot needs the metadata quorum at its end too.

**Test.** `BackupCreationTest.LaterColumnsAndFieldsAreSaved` and `WholeBatchTest.SnapshotHasAColumnThatIsAddedDuringIt`.
