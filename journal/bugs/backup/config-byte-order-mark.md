# An `s3_config_file` with a byte order mark was refused

**Found by** an independent model that tried field scenarios.

**Symptom.** The error said that line 1 must be `KEY = VALUE`, which it visibly was. A `;` comment was refused too.

**Cause.** The parser knew neither.

**Fix.** It skips both.

**Cost.** None.

**Test.** `test_transient_errors_and_damaged_uploads_are_repeated`.
