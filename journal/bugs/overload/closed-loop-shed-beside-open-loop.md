# Closed loops were shed beside an open loop

**Found by** a tester of overload. With responses limited to 20 Mbit/s and two open loops, connections with 16 or 64 requests in flight got `the network is congested` for up to 47% of their lookups.

**Cause.** The [throttle](../../design/lookup-throttle.md) shed a connection for the rest of its congestion once its backlog exceeded the first sample by one request. That sample omits the requests in transit,
and a closed loop drifts between its connections.

**Fix.** A connection is shed once its backlog has doubled and exceeds 64. A smaller backlog is served newest first for 1 s after each new peak: sparse open loops need that order, but it would starve
a closed loop if it lasted. In that second it is shed only if the waiting lookups fill their memory, which many sparse connections can do.

**A wrong attempt** also restored the larger window after that second. `SparseConnectionsKeepTheirThroughput` then failed in 16 of 16 seeds, against none now.

**Cost.** Each connection of an open loop accumulates 64 requests before its first rejection, so more of them time out. A closed loop above 64 whose backlog doubles on one connection can still be shed.

**Test.** `CongestedConnectionTest.ClosedLoopsAreNotShedBesideAnOpenLoop`. In one run of the tester's script on real TCP, none of the closed loops' 22,874 lookups failed.
