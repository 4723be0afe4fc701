# Large logged batches stayed partial for over a minute

**Found by** an independent model that tested counters.

**Symptom.** The coordinator died during 8 batches of 8,000 partitions. They were still partial after 80 s.

**Cause.** The replay awaited one synced write at a time.

**Fix.** It writes a sixty-fourth of the batch at a time, and at most 256 mutations.
The first version always wrote 256. Three tests that interrupt the replay of 100 partitions then never saw a partial batch. Small batches gain little from concurrency, so the tests stayed unchanged.

**Cost.** More concurrent background writes during the replay of a large batch.

**Tests.** `FailedAliasBatchTest.ReplayWritesManyPartitionsAtOnce`.
