# Voters with a new core count do not start beside a dead one

**Found by** an independent model that tested restarts of voters.

**Symptom.** Two of three voters restarted together with another `cores`, and served no CQL. `status` said `starting` without a reason, and `remove-node`,
`recover-metadata-quorum` and `accept-data-loss` were refused. A restart with the earlier count ended it. 0.2.0 starts.

**Cause**, from reading the code. The start waits for the commit of the core count, restarted voters wait for the dead one, and its removal needs a completed start.

**Open.** No fix was attempted.

**Test.** `BlockedStartTest.KnownIssueNewCoreCountWaitsForADeadVoter`, an expected failure.
