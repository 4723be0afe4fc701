# A witness with one frozen core kept a restarted peer from serving

**Found by** an independent model that tested the core.

**Symptom.** The thread of core 1 of one node was stopped. Another node restarted, and served no reads until that thread ran again.

**Cause.** Core 0 answered the failure detector, but the fence blocked in its first message to core 1, before the waits that `check_log_progress` measures.

**Fix.** The observation loop visits all cores once a second, and that wait now counts too. After 2.5 s the witness declines fences and replay waits, and
counts as down. Core 0 first checks the peer's disk against the witnessed position, so a rollback is still detected.

**Dropped attempt.** A probe of all cores in each request also worked, but needed further messages. They changed the simulator's random numbers, and
`RepairTest.TransferFollowsDifference` then measured 10.1% against its limit of 10%. That limit thus depends on the random numbers of the run.

**Cost.** A core that runs no task for 2.5 s makes its node count as down for a restarting peer.

**Not examined.** With five nodes and a frozen core, `count(*)` through a healthy node timed out in one run, before any restart.

**Tests.** `WitnessAvailabilityTest.RestartedPeerServesBesideAPausedCore` and `WitnessWithAPausedCoreDetectsARollback`.
