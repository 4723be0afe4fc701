# Removing one of two down voters forked the metadata log

**Found by** an independent model that tested removals.

**Symptom.** Three of five voters restarted, one of them rolled back, and waited for the other two. One of those was replaced. The other returned intact, found that its log had diverged, and exited.
An acknowledged keyspace was lost. The join request of a voter with an empty disk had the same effect.

**Cause.** `RaftWitnesses::list_missing_voters` left out removed and lost voters before it tested whether the local one could have formed a majority with those that had not answered.

**Fix.** That test counts every voter that has not answered. The wait then covers those that stay members with their disks.

**Cost.** Beside two dead voters, the three restarted ones need one `remove-node` that names both, or `recover-metadata-quorum`. The removal of one times out, and its replacement waits. `status` names both commands.

**Tests.** `FiveVoterForkTest.*OfTwoD*` and `FiveVoterForkTest.RemovalOfBothDeadVotersEndsTheWaitOfTheOthers`. The latter used to remove one voter, and so asserted the bug.
