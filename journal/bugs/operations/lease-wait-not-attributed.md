# A write that waited for a slow peer was counted under `other`

**Found by** the model that fixed the cleanup after a rollback, when its change altered a test's random sequence.

**Symptom.** With a link delay of 50 ms, the slow-request log showed `peer_ms=50.3 other_ms=50.3`, so chance decided the cause in `widecore_cql_slow_requests_total`.

**Cause.** The round trip for a schema lease was not added to the request's trace.

**Fix.** It counts as a wait for a peer. There is no cost for a write that has a lease.

**Test.** `NodeTest.SlowRequestsAreAttributedToTheDiskOrAPeer`.
