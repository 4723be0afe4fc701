# A malformed S3 listing hung a command, or hid the latest backup

**Found by** an independent model that tested the guards against bad input.

**Symptom.** With a repeated continuation token, `list` never ended, and a node of 128 MiB grew to 1,181 MiB. With a cut document, `restore` succeeded with yesterday's backup.

**Cause.** The listing had no bound, and ignored the parser's result and `IsTruncated` without a token.

**Fix.** All three are errors. A listing has at most 1,000 pages and 16 MiB.

**Cost.** None.

**Test.** `test_malformed_listing_is_refused`.
