# A join with a higher factor waited for a suspended node

**Found by** an independent model that tested membership changes.

**Symptom.** Nodes joined one datacenter while its factor rose. The transition waited for a node of another datacenter that was down.

**Cause.** The replicas that stay pulled from every other replica, also from a suspended one.

**Fix.** They pull from the active ones. The failing pull had also kept a lower total factor from leaving a write on half of the new replicas, so
`check_copies_reach_quorum` now checks that.

**Cost.** None.

**Test.** `SharedTransitionTest.JoinAndHigherFactorProceedWithoutASuspendedNode`, and `SourceQuorumTest.LowerFactorWaitsForAReplicaOfAnotherDatacenter` for the
wait that must remain.
