# A fence beside a frozen replica made QUORUM writes time out

**Found by** an independent model that recorded clients' requests under faults.

**Symptom.** During a decommission, another node was paused six times for 5.5 s. In two runs, 43 and 127 `QUORUM` writes through healthy nodes timed out. 0.2.0 has the bug.

**Cause.** Each attempt to copy a range fences its sources, which closes connections between healthy nodes. A write round counted that replica as failed, and waited for the frozen one.
A forwarded write did the same after its second lost connection; with only the first cause fixed, 6 of 10 runs still had up to 8 timeouts.

**Fix.** Both send the write again, up to 8 times for each replica, unless its connection is backing off. A replica already had to accept duplicates and resent writes.
A write that spans a fence of its coordinator is still repeated as a whole.

**Cost.** When a replica crashes, the undecided writes are queued for it once more, until the connection attempt fails.

**Tests.** `HooksTest.FenceOnEitherSideBesideAPausedReplicaFailsNoWrite` and `ForwardedFenceTest.*`. With real processes, none of 2.2 million writes failed in 8 runs.
