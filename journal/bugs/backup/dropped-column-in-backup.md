# A backup had the values of a dropped column

**Found by** an independent model that tested the operator's tools.

**Symptom.** A backup that began 15 s after `ALTER TABLE DROP` had 1,000 of 1,000 values, which an erasure does not expect.

**Cause.** The scan saved the cells that no compaction had removed yet.

**Fix.** It removes the cells of the plan's dropped columns.

**Cost.** Each partition of such a table is encoded again.

**Test.** `BackupCreationTest.DroppedColumnIsNotSaved`.
