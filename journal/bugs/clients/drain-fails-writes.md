# A planned stop or a decommission failed writes of the C++ client

**Found by** an independent model that tested drivers and clients.

**Symptom.** With 400 sparsely used sessions, 15 writes in 14 stops ended with `closed by the peer`. During three decommissions, 20 ended with `closed locally`.

**Cause.** The client learned of a drain only from a refusal, so the node closed idle connections on which a request could be in transit.
After a decommission, the client destroyed the node's pool with requests in flight.

**Fix.** Only the client knows that nothing is in transit, so it closes. A draining node sends a notice on each connection and waits for that. A connection that got the notice,
or whose pool was removed, takes no request and closes after its last response. A request that finds no connected node selects its route again.

Stock drivers can still lose a request in transit: protocol v4 has no such notice, and [refusing their requests](../../design/client-connections.md) gained nothing.
`DrainLosesARequestInTransitOfAStockDriver` shows it as an expected failure.

**Failed attempt.** The node reported itself as `DOWN`, and served for another 2.5 s before it closed idle connections. In 8 stops, a sequential gocql client and a scylla-driver client
each lost 1 request, against 0 and 1 without that. A mere delay would pass the test, but only moves the race: at any time of closing, the node cannot tell
a driver that has just sent a request from one that has not.

No later time helps either. A pooled driver may keep an idle connection for ever, so the node must close it at some time. Until one link delay after
a driver sends a request, that run equals the one in which it sends none.

A `REMOVED_NODE` event, so that the driver closes the connection itself, was not built. The source of the Python driver shows that the shutdown of a pool closes
its connections without waiting for their requests, which is the same failure.

**Cost.** A frozen client delays a stop by up to 2 s, and may then still lose a request. With no node connected, a request fails after 0.6 s instead of at once.

**Tests.** `ClientAvailabilityTest.DrainLosesNoWriteInTransit` and `FourNodeClientTest.DecommissionFailsNoWrite`.
