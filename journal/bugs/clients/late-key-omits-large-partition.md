# A late key makes a query omit a healthy large partition (partly open)

**Found by** an independent model that tested clients.

**Symptom.** With `ALLOW PARTIAL RESULTS`, a query for one late key and a healthy partition of 400 KB omits both.

**Cause.** The further reads of a large partition start only after the first reads of all keys have ended, and a late key ends at the deadline.

**Fix.** If keys are still pending at half of the timeout, those whose results have arrived incomplete are read again meanwhile, each in one read of up to 1 MiB. One read is
isolated, so it needs no view. The limiter of concurrent reads covers its memory. No pending key is given up, and a query that ends earlier only arms and cancels a timer.

Two other designs were rejected by reading:

- Give up the pending keys at half of the timeout if another key needs further reads. A node or core answers all keys of its part together, so the healthy keys beside the late one are pending too, and would be lost.
- End the first reads at half of the timeout. That omits every small key that is slower than this, although it would have been on time.

**Open.** A larger partition needs a view, whose rows go straight into the page, in the order of the keys. A larger single read would stall a core. A large partition in the late key's part
arrives only with it, which needs parts that return their keys one by one. At most 8 MiB are read again.

**Tests.** `MultiReadTest.LateKeyOmitsNoLargePartition`, and `test_late_key_omits_no_large_partition`, whose case of 1.2 MB is an expected failure.
`PartialResultHasNoPartOfAPartition` no longer had a timeout that omits its partition, so it now starts at 1 ms instead of 5 ms, and also covers 1.2 MB.

The original case on four processes held in 10 of 11 runs, and in none of 9 without the fix. In the other run, and in one of those 9, even its small healthy key was omitted.
The machine was overloaded, and the cause is unknown.
