# Calls with a short timeout got those with a long one rejected

**Found by** an independent model that tested clients. No release had it.

**Symptom.** On an idle cluster with a delay of 30 ms, lookups with a timeout of 20 ms got callers with a timeout of 10 s rejected. Four scanners with 10 s got 99% of the `IN` queries with 2 ms rejected.

**Cause.** One limit served all timeouts, and took its threshold and target from the last call.

**Fix.** Each factor of four in the timeout has its own limits. Judging each result by its own timeout would not have sufficed: the target of the shortest timeout would still limit all others.

**Test.** `NetworkShortageTest.LateCallsWithAShortTimeoutLimitNoOthers`.
