# One transient S3 error failed a backup

**Found by** an independent model that followed up the leads of other testers.

**Symptom.** `create` failed after one status 307, one KMS throttling error, or one status 500 that took 35 s.

**Cause.** The first two counted as permanent, and the 30 s for retries began with the request.

**Fix.** They are retried, for 30 s from the first failure.

**Cost.** A dead location is reported later, by the duration of one request.

**Test.** `test_transient_errors_and_damaged_uploads_are_repeated`. The slow status 500 was checked only with the original script.
