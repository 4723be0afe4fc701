# `migrate compare` saves little progress if partition keys are unsorted

**Found by** an independent model that tested clients.

**Symptom.** The partition keys of 2,000 rows in Cassandra had unsorted maps. After 1,226 rows, `compare` reported 7.3% of the ring, and after a kill it compared 1,866 rows. The result was correct.

**Cause.** The checkpoint does not pass a row that waits for the [search for other forms of its key](compare-of-unsorted-collections.md). That search runs at the end, or for a million such rows.

**Open.** No fix was attempted. Each earlier search would scan the whole source, and saving the unresolved keys would change the checkpoint format.

**Test.** `test_compare_resumes_with_unsorted_partition_keys` is an expected failure.
