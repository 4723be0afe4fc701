# A failed log write blocked the increments of a core

**Found by** an independent model that tested counters and batches.

**Symptom.** One node's commit log got `EIO` while it led an increment. That counter timed out through the node for as long as the disk failed. After 20,000 further batches, all counters of the core got `Overloaded`.

**Cause.** The next round waits for the sync of the last without a deadline, and its queue filled the core's limit. A router does not pass on `overloaded`.

**Fix.** A leader whose log has been writing for over a second refuses new deltas with `not_ready`, before it checks its queue, so another replica leads.

**Rejected.** A deadline for the wait: the next round would reuse the version of a shard, and lose increments.

**Tests.** `CounterTest.NodeWithAStalledLogLetsAnotherReplicaLead` and `test_increments_continue_after_the_log_of_their_leader_fails`.
