# A late key makes a query omit a healthy large partition (open)

**Found by** an independent model that tested clients.

**Symptom.** With `ALLOW PARTIAL RESULTS`, a query for one late key and a healthy partition of 400 KB omits both.

**Cause.** The further reads of a large partition start only after the first reads of all keys have ended, and a late key ends at the deadline.

**Not fixed.** Two designs were rejected by reading, and none was built:

- Give up the pending keys at half of the timeout if another key needs further reads. A node or core answers all keys of its part together, so the healthy keys beside the late one are pending too, and would be lost.
- End the first reads at half of the timeout. That omits every small key that is slower than this, although it would have been on time.

A fix needs parts that return their keys one by one.

**Test.** `test_late_key_omits_no_large_partition` is an expected failure.
