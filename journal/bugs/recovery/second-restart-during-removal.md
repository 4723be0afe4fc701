# A second restart during a removal waits for the other datacenter (open)

**Found by** an independent model that tested recent fixes.

**Symptom.** With three replicas in each of two datacenters, all nodes restarted during a replacement, and served again. Later the other datacenter was down, and a node restarted cleanly beside a peer that stayed up.
It served no reads, so `LOCAL_QUORUM` failed, and its status wrongly said that no reachable replica had observed it. 0.2.0 serves them.

**Cause.** The [fix for cancelled removals](../metadata/cancelled-removal-ends-waits.md) makes `record_active_witnesses` save provisional spans as unverified. A continuous witness does not verify such a span at the next start.

**Attempt.** Without that saving the node serves, but `RollbackDuringRemovalTest.RestartsBeforeTheCancellationVerifyNoDisk` gets 600 stale `QUORUM` reads, which is worse.
A fix has to store provisional spans separately, with the replicas that they depend on. A continuous witness could then verify them while none of those replicas is a participant, and they would stay provisional.
That changes the format of `recovery_state`, and was not tried.

**Test.** `RestartDuringRemovalTest.KnownIssueSecondRestartWaitsForTheOtherDatacenter`, an expected failure.
