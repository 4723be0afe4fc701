# The client rejected a pool of scanners that started one after another

**Found by** an independent model that tested clients. It was a regression against 0.4.0.

**Symptom.** Twelve callers started over 3 s on an idle cluster, and repeated a scan with a timeout of 60 s. Once it took 1 s, their calls failed with `overloaded` for about 2 s.

**Cause.** Calls, requests in flight and latency all grew, as in an open loop, and 500 ms counted as an overload whatever the timeout was.

**Fix.** That bound applies only to a session with over 64 calls. A smaller one is limited from half of its timeout. An open loop soon exceeds one of the two.

Rejected on paper: a threshold that always follows the timeout. With the default of 10 s it would exceed the server's timeout, so no limit would start.

**What remains.** A pool that grows past 64 callers is still rejected until the first probe.

**Test.** `PathThrottleTest.SmallPoolOfCallersIsLimitedOnlyNearItsTimeout`.
