# S3 uploads had no checksum

**Found by** an independent model that tested backups.

**Symptom.** One flipped bit in an upload: `create` succeeded, and the restore stopped at 518 of 2,000 rows. A bucket with Object Lock refused every upload.

**Cause.** The request had only `UNSIGNED-PAYLOAD`.

**Fix.** Each upload has `Content-MD5`, and `BadDigest` is retried.

**Rejected.** `x-amz-checksum-crc32c` is cheaper, but a server that does not know the header ignores it.

**Cost.** MD5 of each object on the transfer thread: 1.4 CPU seconds for each GB, by `openssl speed`.

**Test.** `test_transient_errors_and_damaged_uploads_are_repeated`.
