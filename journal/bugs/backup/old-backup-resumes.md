# A reused name resumed the backup of a week earlier

**Found by** an independent model that followed up the leads of other testers.

**Symptom.** A weekly `create --name sunday` failed once. A week later it succeeded, and lacked about 6,000 of 20,000 changes.

**Cause.** A resumption ignored the age.

**Fix.** Only a backup with a hold resumes, and a hold expires two hours after its last renewal. A later command starts a new backup of that name.

**Cost.** A later repetition saves everything again, and the old objects stay until the operator deletes the name.

**Test.** `BackupCreationTest.OldIncompleteBackupIsNotResumed`.
