# A blocked save stopped a witness's observations

**Found by** a model that reviewed the [fix for unreadable logs](witness-cannot-read-log.md) after the one for [frozen cores](witness-with-frozen-core.md) was undone. It was shown only in the simulator.

**Symptom.** One write of a witness's `recovery_state` blocked, while its commit log kept syncing. It acknowledged `QUORUM` writes with one peer, which was then rolled back, and its log became unreadable. The rollback was not detected, and `QUORUM` reads missed over 500 of 600 writes.

**Cause.** The observation loop awaited that save, so the witnessed position preceded the copy. The restarted peer passed the check, and at that time did not wait for the replay of an unreadable log.

**Fix.** The loop waits once, for at most 1 s, for each of its saves, and starts no second one meanwhile. Cursors are still confirmed only after a save. Its waits for its own cores also block the fence, so the restarted peer waits. But the observation of a restarted peer still [waits for a stalled commit log](stalled-log-stops-observations.md), which can hide a rollback.

**Rejected.** Only undoing the fix for unreadable logs (it was undone later): from reading, a witness whose log stops syncing is skipped after the same outdated check.

**Dropped attempt.** A wait of 200 ms also changed the timing on disks that are only slow. `PurgeBetweenSnapshotsTest.KnownIssuePurge*` then did not show its bug. That test allows a fixed 8 s for a purge on slow disks, so it probably depends on the random numbers of the run.

**Cost.** None known. A blocked save still delays one observation by 1 s.

**Test.** `Faults/UnreadableLogWitnessTest.RollbackOfWritesDuringABlockedSaveIsDetected/*`.
