# An erasure left deleted clustering keys in an automatic snapshot

**Found by** an independent model that tested the operator's tools.

**Symptom.** After a range deletion, a `TRUNCATE` and an erasure, 201 of 1,000 deleted keys were in the merged snapshot.

**Cause.** Each SSTable block became a part, whose markers closed the range at the key of a deleted row.

**Fix.** Inside a deleted range, `ArchiveReader` ends a part only before a surviving row.

**Cost.** It copies entries one at a time.

**Test.** `test_automatic_snapshot_keeps_no_key_of_a_deleted_range`.
