# An abandoned job damaged a later backup of its name

**Found by** an independent model that followed up the leads of other testers.

**Symptom.** A node paused in a job. The backup was deleted, and its name reused. After the node resumed, 467 to 1,280 of 2,000 rows restored.

**Cause.** The job overwrote the index of the new backup.

**Fix.** The directory has the backup id, and the manifest names the attempt of each segment. See [the design](../../design/backup-identity.md).

**Cost.** One more small object for each segment.

**Test.** `BackupCreationTest.AbandonedJobsDoNotDamageALaterBackupOfTheirName` and `CompleteBackupNeedsNoIndexOfALaterAttempt`.
