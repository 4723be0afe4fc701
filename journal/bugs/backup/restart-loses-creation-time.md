# A restart before the first purge round fails a restore

**Found by** an independent model that tested restores of [snapshots of 0.1.0](first-release-snapshot-skips-check.md).

**Symptom.** In a new cluster, a table was written and a node restarted before the first purge round. The restore of an old snapshot into that table then needed `--allow-purged-deletions`, although nothing was purged.

**Cause.** A first write is dated by the previous purge fence or the table's creation. There was no fence, and the creation time is only in memory, so the write was dated at 0.

**Open.** No fix was tried. It needs a durable creation time by the node's clock, and one that is too late would let deleted rows return. The refusal is the safe error.

**Test.** Expected failure: `FirstWriteTimeTest.KnownIssueRestartBeforeTheFirstPurgeRoundFailsARestore`.

**An attempt that was withdrawn.** The commit "Keep the creation times of tables until the first purge round" fixes this, and the next one reverts it. Its file write shifted the simulated schedule, so that
`DiskOverloadTest.SlowDeviceDelaysFewRequests` (10 and 16 late writes, against a limit of 10) and `CoreCountTest.PowerLossAtAnyTimeLosesNothing` (too few interruptions) failed. Both depend on their seed, and must be fixed first.
