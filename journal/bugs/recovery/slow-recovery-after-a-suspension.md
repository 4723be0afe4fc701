# A recovery after a suspension is slow, and reported an outdated wait reason

**Found by** an independent model that tested the operator's tools. The wait reason is fixed; the duration is open.

**Symptom.** After a purge round, a node was down during a decommission, and returned under writes. On a saturated disk it stayed unready for 68 to 350 s, against 8 s without writes.
On tmpfs it took 7.6 s. All that time `status` said "no peer has confirmed the local schema yet". 0.2.0 is as slow.

**Cause.** Once the transition has ended, the spans no longer count as gained, so they do not [share a flush](../topology/join-flushes-per-span.md). `RangeRebuilder::discard_damaged_data`
handles one at a time, each with a flush and a manifest commit, before any copy starts. The error of an earlier round was cleared only after that loop.

**Fix of the reason.** The first round that has a job for every loss clears the reason before its discards. Consecutive such rounds do not, so a reason that the discards themselves give stays visible.

**Open.** No batching was attempted. Unlike a gained span, each of these needs its own check that the sources have its rows, and a batch would separate that check from the discard.

**Cost.** None.

**Tests.** `ResumptionTest.DiscardDoesNotReportTheWaitReasonOfAnEarlierRound`. `ResumptionTest.KnownIssueWritesSlowTheRecovery` is an expected failure:
at 50 ms per disk request, 28 spans take about 37 s under writes, and 9 s without.
