# Slow clocks shorten the retention of an automatic snapshot, and a hold

**Found by** an independent model that tested the operator's tools. Its guess that holds have the same defect was right.

**Symptom.** All clocks stepped back by two days, a table was dropped, and the clocks were corrected. A minute later every node deleted the automatic snapshot.
A hold of the purge that began with slow clocks had no effect.

**Cause.** Both periods started at the median of the clocks, and end by the purge time. That does not follow a backward step below the last purge round, so it was
already past their end.

**Fix.** Both start at `ClockService::get_retention_start_seconds`, which is not before the stored purge time or the last round.

**Second form.** If the clocks were slow for long, or there had been no round, the purge time lags after their correction. A `confirm-clock` then skipped that lag, and
shortened both periods by it. If a reboot corrects the clocks, the nodes have the same disks and clocks as after an outage of that length, so no skipped time may count.

**Its fix.** The purge time carries the intervals that the command has skipped, in its messages and in `clock_state`. So a node learns both together, also after an outage.
The stored start of a period is unchanged, and `postpone_start_time` adds the skips that follow it.

**Rejected by reasoning.**

- Rewriting the starts: holds merge by their maximum, so nodes would add a skip twice. Restarting each period instead would add ten days for a skip of seconds.
- Letting each node detect a jump of its purge time: it would count its own downtime too.
- Skips in `PurgeState`: a late one would revive a hold that has ended, and that state is also the evidence of what was purged. So only the code that purges passes skips.

**Cost.** An outage of all nodes no longer counts after a `confirm-clock`. `clock_state` has version 3. Once the unextended hold has ended, a restore can be refused for purges that have not happened.

**Tests.** `SnapshotTest.SlowClocksShortenNoRetention`, `RestoreHoldTest.SlowClocksDoNotShortenAHold`, `*.ConfirmationAfterSlowClocks*` and `ClockEstimatorTest.BackwardStepCancelsTheLatestSkips`.
