# `migrate` crashed when it printed a key with a user type

**Found by** an independent model that tested the operator's tools. It was a regression against 0.4.0.

**Symptom.** `compare` and `copy` ended with `SIGSEGV` at the first differing or unwritable row whose primary key had a user type.

**Cause.** Keys are printed as JSON, which needs the field names. The decoder of the protocol's types skipped them.

**Fix.** It keeps them.

**Test.** `test_compare_prints_a_key_with_a_user_type`.
