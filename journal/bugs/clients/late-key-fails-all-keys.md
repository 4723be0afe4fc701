# One late key failed all keys of `execute_lookups`

**Found by** an independent model that tested clients.

**Symptom.** With a round trip of 20 ms and a timeout of 200 ms, 28 of 30 calls with one late key lost all keys. Without the delay, 6 of 30 did.

**Cause.** The server's timeout was the client's, less a fixed allowance. It was encoded once, so a hedge or retry carried all of it again.

**Fix.** Each attempt encodes the remaining time, less the round trip. The session measures that with `OPTIONS` to three nodes and takes the first response, when a lookup is prepared and after a late key.

Rejected by reasoning:

- The latency of the queries. It includes their execution, so a bid of 1.4 ms with a timeout of 2 ms would leave the server 0.5 ms.
- A measurement for each connection. A session of a large cluster uses each one rarely, and its handshake is slow because all connect at once.

**Limits.** The first call after the round trip has grown can still lose all keys. A call whose coordinator is frozen is hedged only once it is slower than recent calls, and those with late keys took their whole timeout.

**Tests.** `ClientLookupTest.HedgeEndsWithinTheRemainingTime` and `LateKeyFailsNoOtherOverALongRoundTrip`.
