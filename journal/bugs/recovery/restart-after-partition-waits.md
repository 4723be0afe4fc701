# Beside a dead node, a crash just after a partition blocks the restart

**Found by** an independent model that recorded clients' requests under faults. The bug is open. 0.2.0 does not have it, because any witness verifies a disk there.

**Symptom.** Of five nodes, one was dead. Another, N, was killed 0.3 s after its partition had healed. With an intact disk, it then waited for the dead node or
`accept-data-loss`, and `QUORUM` reads of their shared ranges failed.

**Cause.** Peers return one by one. When the first answers, N [saves the others as absent](absent-witness-verifies-disk.md), until it observes them. After a restart, those are not continuous witnesses.

**Failed attempt.** Observing a newly absent peer every 50 ms, once it is marked up. With real processes, 1 of 50 restarts waited, against 1 of 32 without it, so it was undone.
Gossip probably marks the peer up before the direct connection works.

**Rejected.** Not saving absences for some seconds after a partition. If the disk is copied then, and N reaches the third replica while the witness stays cut off, the
witness would verify that copy after the third replica's death. N's disk is the same in both runs, so this would widen the known wrong answer.

**Test.** `HealedPartitionWitnessTest.KnownIssueCrashBeforeTheNextObservationWaits` is an expected failure.
