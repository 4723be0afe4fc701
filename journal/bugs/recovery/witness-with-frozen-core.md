# A witness with one frozen core keeps a restarted peer from serving

**Status.** Open. A fix caused stale reads, and was undone.

**Found by** an independent model that tested the core. An independent model that tested witnesses found the stale reads.

**Symptom.** The thread of core 1 of one node is stopped. Another node restarts, and serves no reads until that thread runs again.

**Cause.** Core 0 answers the failure detector, but the fence blocks in its first message to core 1, before the waits that `check_log_progress` measures.

**Failed attempt** (`655d89e0`). The observation loop's wait for all cores counted as a stalled sync. After 2.5 s the witness checked the peer's disk against the witnessed position, declined the fence, and counted as down.
But that loop observes nothing during the freeze, while the other cores acknowledge writes. A disk copied during the freeze thus passed the check. After a rollback to it, with all nodes up and connected, `QUORUM` reads missed 13 to 32 of 32 acknowledged writes until the core resumed.
The test of that fix had frozen the core only after the writes. A safe fix must keep observing peers while a core is frozen; that was not tried.

**Dropped attempt.** A probe of all cores in each request would have had the same defect. Its messages changed the simulator's random numbers, and
`RepairTest.TransferFollowsDifference` then measured 10.1% against its limit of 10%. That limit thus depends on the random numbers of the run.

**Cost of the undo.** The restarted node waits again, as in 0.2.0. `status` names the witness.

**Not examined.** With five nodes and a frozen core, `count(*)` through a healthy node timed out in one run, before any restart.

**Tests.** `WitnessAvailabilityTest.RollbackOfWritesBesideAPausedCoreCausesNoStaleRead` fails with the undone fix. `KnownIssueRestartedPeerWaitsForAPausedCore` is the expected failure.
`WitnessWithAPausedCoreDetectsARollbackAfterItResumes` checks a freeze after the writes.
