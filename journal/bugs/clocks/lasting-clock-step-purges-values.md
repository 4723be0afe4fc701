# Clocks that stayed fast for days purged unexpired values

**Found by** a review of the [confirmed time](clock-trusted-after-restart.md), which listed it as a known issue.

**Symptom.** All clocks were 40 days fast for three days. After their correction, a value with a TTL of 30 days was gone, and the purge fence refused all writes.

**Cause.** A forward step was trusted once it had lasted for a day.

**Fix.** "Slow, then corrected" and "right, then fast" are the same run for every node until somebody corrects the clocks, which can take any time. So no waiting period is safe, but never trusting the step costs only disk space.
A step of over twice the margin now stays unconfirmed, and the confirmed time advances with the monotonic clock. After one to two days `status` reports the delay. `confirm-clock` on one node ends it; the others adopt that time as they do after a restart.
The command refuses a clock that the majority contradicts.

The end of a period used to lower the confirmed time to the lowest reading of that day. A brief backward step would now delay purging for good, so it is lowered only to the highest reading of the period in this process.
Using the last reading was not enough: a review found that a step of all clocks across the end of the period still counted. So a lasting backward step now counts after one to two days, or at `reset-purge-fence`.

**Rejected.** Confirming at a limited rate: it still purges early, only less so. Using `reset-purge-fence`: operators run that when some clocks have just been fast.

**Limits.** A clock that gains at most twice the margin in each day or restart is followed, like one that drifts. Clocks that have been fast since the cluster's creation still need `reset-purge-fence`, but have purged no value before its TTL had elapsed.

**Cost.** After an outage of all nodes for over twice the margin, or a correction of most clocks forward, purging and the expiry of automatic snapshots lag by that much until the command, instead of for two days. They keep their pace meanwhile.

**Tests.** `WrongClockTest.ClocksThatStayFastForDaysExpireNoValue`, `OperatorConfirmsTheTimeOfAnOutageOfAllNodes` and `ConfirmedClockTest.*`. The earlier expected failure forced the nodes to trust the step; the new test lets the days pass.
