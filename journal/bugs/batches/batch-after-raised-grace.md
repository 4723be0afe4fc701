# A batch from a superseded disk returned rows after a raise of gc_grace_seconds

The open cases were closed later: see [the timestamp floor](../../design/timestamp-floor.md#batch-records-that-a-round-has-passed).

**Found by** a directed simulation of [returning disks](batch-on-returning-disk.md).

**Symptom.** Rows were deleted and purged while the only record of an older batch was on a superseded disk. The option was raised, the disk returned, and the replay wrote the rows again.

**Cause.** The replay compared the batch with the horizon under the present option.

**Fix.** The check before a replay also uses the horizons that the replicas recorded at a raise. A batch that no round has passed is unaffected.
The check of a single mutation is unchanged, because a drop there leaves a batch partial.

**Open.** A deletion from before the batch's arrival may cover its timestamps, and be purged within the grace period of the batch. An interrupted replay stays partial if the option is lowered meanwhile.
So it can after a raise or a restore, since the recorded horizon is the greatest of a node's ranges.

**Failed attempt.** The check before a replay dropped every batch that a horizon had passed, whatever the grace period. No row with old timestamps returned. But rounds of 0.1.0 also pass batches that have begun:
`BatchPassesTheFenceOfAnEarlierReleaseWithinTheGracePeriod` was left with 73 of a batch's 100 rows, so the change was undone. The rule would need a purge state that records which rounds have settled the batch logs. That was not built.

**Tests.** `BatchPurgeTest.RecordOnAReturningDiskResurrectsNothingAfterTheGracePeriodIsRaised`. Expected failures: `KnownIssueRecordWithOldTimestampsOnAReturningDiskResurrectsRows` and
`KnownIssueInterruptedReplayStaysPartialAfterTheGracePeriodIsLowered`.
