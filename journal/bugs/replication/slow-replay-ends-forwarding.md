# A replica served reads in the middle of a rate-limited replay

**Found by** `test_client_avoids_a_node_that_is_catching_up`, which failed on a busy machine.

**Symptom.** With a low `max_replay_rate`, a returning replica stopped reporting itself as behind every few seconds, so clients sent it reads of stale partitions.

**Cause.** Only the arrival of a batch marked the core as behind, for 2 s. The rate limit holds a batch for up to 5 s, and a sender with four batches in flight sends no further one.

**Fix.** A batch renews the mark while it waits for the rate limit or the disk budget.

**Cost.** None.

**Test.** `SlowReplayTest.ReplicaStaysBehindWhileTheRateLimitDelaysItsBatches`.
