# Slow clocks shorten the retention of an automatic snapshot, and a hold

**Found by** an independent model that tested the operator's tools. Its guess that holds have the same defect was right.

**Symptom.** All clocks stepped back by two days, a table was dropped, and the clocks were corrected. A minute later every node deleted the automatic snapshot.
A hold of the purge that began with slow clocks had no effect.

**Cause.** Both periods started at the median of the clocks, and end by the purge time. That does not follow a backward step below the last purge round, so it was
already past their end.

**Fix.** Both start at `ClockService::get_retention_start_seconds`, which is not before the stored purge time or the last round.

**Not done.** If the clocks were slow for long, or there had been no round, the purge time lags after their correction. A `confirm-clock` then skips that lag, and
shortens both periods by it. `SnapshotTest.KnownIssueConfirmationAfterSlowClocksEndsARetention` shows that. If a reboot corrects the clocks, the nodes have the same disks and clocks as after an outage of
that length, when the command is right to end the periods. So a fix must extend every running period by the skipped time, on each node as it learns of the command, even after an outage. That was not built.

**Tests.** `SnapshotTest.SlowClocksShortenNoRetention` and `RestoreHoldTest.SlowClocksDoNotShortenAHold`.
