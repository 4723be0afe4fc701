# A deleted backup resumed under its remaining hold

**Found by** the model that wrote the backup campaign, while it listed what a reused name may promise.

**Symptom.** A node crashed between the manifest and the release of the hold. The operator deleted the manifest, which is the first step of a deletion, and reused the name within two hours. `create` succeeded with 10 of 20 rows.

**Cause.** A plan with a hold and without a manifest looked like a failed attempt.

**Fix.** A backup that has its `schema.cql`, which directly precedes the manifest, never resumes.

**Cost.** After a failure of the manifest's own upload, the repetition takes a new backup.

**Test.** `test_deleted_backup_does_not_resume_under_its_remaining_hold`.
