# After one late key, a caller that computes between its bids lost all keys

**Found by** an independent model that tested clients. It was a regression against 0.4.0.

**Symptom.** A caller ranked each result for 30 ms, with a timeout of 40 ms and reads of 16 ms. After one pause of two nodes, no key was returned until the run ended.

**Cause.** The [measurement of the round trip](late-key-fails-all-keys.md) started just before the call returned, so it included the computation. The server then got a quarter of the timeout, the next keys were late too,
and that started the next measurement at the same point of the loop.

**Fix.** The measurement wakes every 250 us. If the thread did not poll for over a quarter of it, it is discarded and repeated at once, up to eight times.

Rejected on paper: the minimum of recent samples, because all of them have the same error, and TCP's own minimum, which ends at a proxy and lags by minutes.

**Test.** `ClientLookupTest.ComputationAfterALateKeyIsNoRoundTrip`.
