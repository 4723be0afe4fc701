# A quorum recovery gave contradictory advice about a member with an earlier release

**Found by** an independent model that tested recent fixes.

**Symptom.** Three upgraded voters waited for two dead ones, and a follower ran 0.2.0. `recover-metadata-quorum` said to start the follower or to name it as lost, and refused the latter because it was up.

**Cause.** Earlier releases have no handler for `RaftPauseRequest`, and `pause_member` reported their `not_ready` as no answer.

**Fix.** The error and the manual say to upgrade that member. The refusal stays, since the member may have the newest log, and cannot pause or report it.

**Test.** `test_quorum_recovery_requests_the_upgrade_of_an_old_member`.
