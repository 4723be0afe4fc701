# An erasure demanded 50 times the size of a dropped table

**Found by** a tester who followed the manual, on real processes.

**Symptom.** After a refresh, `erase-deleted-data` asked for 7.2 GB to merge a snapshot of 131 MiB.

**Cause.** `get_archive_bytes` counted a file once for each of its spans.

**Fix.** It counts each file once.

**Test.** `test_erasure_after_a_drop_needs_a_few_times_the_size_of_the_table`.
