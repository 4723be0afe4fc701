# A resumed backup lacked objects or a selected table

**Found by** an independent model that tested backups.

**Symptom.** After an interrupted deletion, `create` with the same name succeeded, and its backup could not be restored. `--table t,newer` succeeded without `newer`.

**Cause.** A resumption trusted any index, and excused every table that was younger than the plan.

**Fix.** The plan has the selection, which must be equal. A segment is reused only if a listing has all of its objects. A completed backup has no hold, so its rest is never resumed.

**Rejected.** Downloading each segment takes about as long as saving it again.

**Cost.** One listing for each reused segment.

**Test.** `BackupCreationTest.ResumptionSavesASegmentWithADeletedObjectAgain` and `ResumptionNeedsTheSameSelection`.
