# A new node behind a partition confirmed a clock step

**Found by** an independent model that tested the [operator's confirmation](lasting-clock-step-purges-values.md).

**Symptom.** All clocks were two days fast. A new node was cut off right after its admission. When it returned, all nodes purged by the fast time: unexpired values were lost, and after the correction the purge fence refused writes.

**Cause.** A node without an earlier run trusted its wall clock after its first measurement, even if no peer had answered. The peers adopt the latest confirmed time.

**Fix.** It saves and offers no confirmed time until a peer has supplied one, or all compared peers have answered without one, as for a founder or after an upgrade. It asks every second meanwhile.

**Rejected.** Waiting for any answer: two new nodes behind one partition answer each other.

**Cost.** If no node has a `clock_state` or a purge fence, and one is down, none saves the file until that node returns.

**Test.** `IsolatedJoinClockTest.NewNodeConfirmsNoStep`.
