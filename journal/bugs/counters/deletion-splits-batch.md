# A deletion removed a part of a counter batch

**Found by** an audit of the documents, and reproduced by an independent model.

**Symptom.** A deletion from a client that was 20 ms slow left half of an acknowledged batch in 300 of 300 partitions. Overlapping deletions split 266 to 296. The manual described that, a test asserted it, and the simulation exempted it.

**Cause.** Each counter had the timestamp of its first increment, so a tombstone could fall between those of one batch.

**Fix.** The timestamps of a statement are all settled, or all equal: see [counter timestamps](../../design/counter-timestamps.md).

**Cost.** A deletion whose timestamp is about `purge_margin_s` old is refused.

**Tests.** `CounterBatchTest.DelayedDeletionRemovesABatchWholeOrNotAtAll`, and a random late deletion after each round of `CounterSetTest.NoWriteHasAPartOfAStatement`. The feature campaign finds the bug in release 0.4.0 within one run.
