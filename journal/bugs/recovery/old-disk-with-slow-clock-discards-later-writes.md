# An old disk that started with a slow clock discarded later writes

**Found by** an independent model that tested old disks. 0.2.0 passes the same steps.

**Symptom.** With one of three nodes down, another started on a disk from before a purge round, with a clock that was 600 s slow. It reached its peer and was cut off. After the correction of its clock it acknowledged 100 writes at `ONE`, and its rebuild discarded all of them.

**Cause.** The [earlier fix](old-disk-discards-later-writes.md) raises the limit of logged stamps to a peer's confirmed time, but `record_reading` clamped that to the wall clock at the time of the reading. The retained reading verified the corrected clock, while the limit stayed behind the purge fence, which refused the replay.

**Fix.** The node retains the unclamped time. `publish_estimate` clamps it to the current wall clock, up to and including the call that verifies the clock. The limit is thus what a start with the corrected clock would give. No format changes, and there is no new wait.

**Test.** `OldDiskBacklogTest.KeepsAWriteAfterTheCorrectionOfASlowClock`. It shows the loss only if the isolation continues after the write. The reproduction with real processes passes too.
