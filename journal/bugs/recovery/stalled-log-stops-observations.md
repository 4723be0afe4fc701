# One core's stalled log stops the observations of a restarted peer

**Found by** an independent model that tested witnesses, with real processes.

**Symptom.** The commit log of core 1 of node 1 stopped syncing, through `ENOSPC` or a stalled device. Node 2 restarted, its disk was copied, and node 3 was cut off. Node 2 and core 0 of node 1 acknowledged 203 `QUORUM` writes. Node 2 was rolled back and started while only the link between nodes 1 and 3 was broken. It was ready in 2 s, and `QUORUM` reads missed all 51 sampled writes for the 20 s of the check. No data was lost once the faults ended. No read was stale without the first restart, or with the link healed 3 s before the start. Release 0.2.0 also returns stale rows with the stalled device, and exits on `ENOSPC`.

**Cause**, from reading. For a restarted peer, `Witness::record_observation` awaits `rewind_cursors`, which waits for the accepted writes of every core. It holds `observation_mutex` and has not yet stored the peer's position, so observations of that peer stop. `decline_fence` then checks a position that precedes the copy.

**Fix.** None: the bug is open. No fix was attempted, for lack of time to test one.

**Test.** `StalledLogWitnessTest.KnownIssueRollbackAfterARestartCausesStaleReads` is an expected failure. `StalledLogWitnessTest.RollbackIsDetected` is its control without the first restart.
