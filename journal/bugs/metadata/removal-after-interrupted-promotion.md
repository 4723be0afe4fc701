# Waiting voters could not commit the removal that their status recommended

**Found by** an independent model that tested removals. The first case is a regression of [an earlier fix](failed-removal-forks-log.md).

**Symptom.** Two voters crashed while the leader promoted the successor of a dead third one. After their restart, every `remove-node` timed out. It also did if one of the two had witnessed a rollback of the other.

**Cause.** The newest log had four voters, so its election needed the successor's vote. A waiting voter exchanges messages only with nodes that have answered as witnesses, and it asked only the voters of its applied state.
In the second case the rolled-back voter must not vote, so there is no majority.

**Fix.** During the wait, a voter also asks the voters of its log's last configuration. Their answers can expose a rollback, and allow the exchange of votes. They neither end the wait nor restrict
candidates: a node that has not applied its promotion is verified by any one answer, and gets no removal to propose.

`status` names a voter whose Raft state is rolled back or lost. It then recommends only `recover-metadata-quorum`, as it does during a cleanup or without a majority.

**Cost.** `WitnessResponse` has an appended field, which only `status` uses.

**Tests.** `InterruptedPromotionTest.*`, `MetadataForkTest.StatusRecommendsNoRemovalBesideAnExposedRollback`.
