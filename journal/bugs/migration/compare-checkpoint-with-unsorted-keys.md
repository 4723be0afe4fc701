# `migrate compare` saves little progress if partition keys are unsorted

**Found by** an independent model that tested clients.

**Symptom.** The partition keys of 2,000 rows in Cassandra had unsorted maps. After 1,226 rows, `compare` reported 7.3% of the ring, and after a kill it compared 1,866 rows. The result was correct.

**Cause.** The checkpoint does not pass a row that waits for the [search for other forms of its key](compare-of-unsorted-collections.md). That search runs at the end, or for a million such rows.

**Fix.** The checkpoint holds those keys, and those that the search has shown to differ, so it can pass them. An earlier search would scan the whole source each time.

**Cost.** The checkpoint grows by each such key, up to a million, and is saved one second less often for each 20,000.

**Test.** `test_compare_resumes_with_unsorted_partition_keys`.
