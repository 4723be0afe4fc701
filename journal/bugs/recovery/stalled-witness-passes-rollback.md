# A witness with a stalled disk passes a rollback of the last second

**Found by** an independent model that tested witnesses.

**Symptom.** Two nodes acknowledged `QUORUM` writes. One was rolled back at once, and the other's disk stalled under further writes.
With all nodes connected, `QUORUM` reads missed 89 to 100 of 100 writes until the stall ended.

**Cause,** from reading. `check_log_progress` declines the fence after 2.5 s. `decline_fence` checks only the last observation, which is up to
1 s old, and the replay of later writes is skipped.

**Open.** No fix was tried. Waiting for that replay would be safe, but one stalled or full disk would then keep every restarted peer from serving.

**Test.** The expected failure `StalledDiskWitnessTest.KnownIssueRollbackOfUnobservedWritesCausesStaleReads`.
