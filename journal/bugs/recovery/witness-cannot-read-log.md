# A witness that cannot read its log keeps a restarted peer from serving

**Status.** Open. A fix caused stale reads, and was undone.

**Found by** an independent model that tested the core. An independent model that tested witnesses found the stale reads.

**Symptom.** A node restarted after it had missed writes, while the disk of one peer stalled, or failed to open or read its commit log. The node served no
reads for as long as the fault lasted, although the third replica was a continuous witness. With the faulty peer killed, it served at once.

**Cause.** A witness reported only a stalled *sync*. Without unsynced writes, it answered the fence, and then reported for ever that its replay was running.

**Failed attempt** (`655d89e0`). After its log reads had blocked or failed for 5 s, the witness answered `replica_failure` and counted as down, so its replay was skipped.
The fence still checked the disk, but only against the last observation, which can be 1 s old, or older after a frozen core. Only the replay restores later writes.
A disk that had lost just those passed the check. With all nodes up and connected, `QUORUM` reads then missed 93 of 100 sampled writes, and 27 of 27 after a frozen core. Nothing was lost once the faults ended.

**Rejected.** A timeout for the whole replay: it would skip a slow witness that holds the only copy of a rolled-back write.

**Cost of the undo.** The restarted node waits for the replay again. `status` names the witness.

**Not examined.** A witness whose log does not sync still counts as down after the same check, so from reading it can pass the same disk.

**Tests.** `Faults/UnreadableLogWitnessTest.KnownIssueRestartedPeerWaitsForTheReplay/*` is the expected failure. `WitnessAvailabilityTest.RestartedPeerWaitsForASlowReplay` covers a slow disk.
