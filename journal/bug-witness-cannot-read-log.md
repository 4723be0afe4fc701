# A witness that could not read its log kept a restarted peer from serving

**Found by** an independent model that tested the core.

**Symptom.** A node restarted after it had missed writes, while the disk of one peer stalled, or failed to open or read its commit log. The node served no
reads for as long as the fault lasted, although the third replica was a continuous witness. With the faulty peer killed, it served at once.

**Cause.** A witness reported only a stalled *sync*. Without unsynced writes, it answered the fence, and then reported for ever that its replay was running.

**Fix.** `LogReadMonitor` measures each file operation of the log cursors. If the replay is incomplete, and one operation has blocked or all have failed
for 5 s, the witness answers `replica_failure`, as it does for a stalled sync. It then counts as down.

A rollback is still detected, because the fence, which checks the disk, precedes the replay. The witness does not count as heard, so it verifies no range.

**Rejected.** A timeout for the whole replay: it would skip a slow witness that holds the only copy of a rolled-back write.

**Cost.** Such a restart takes 5 to 7 s. A rolled-back write from after the last observation that only this witness has is missing until its log is readable, as if it were down.

**Tests.** `Faults/UnreadableLogWitnessTest.*` and `WitnessAvailabilityTest.RestartedPeerWaitsForASlowReplay`.
