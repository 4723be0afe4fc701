# A refused write spread from its coordinator's log

**Found by** the simulation, whose check was then relaxed, and later on real processes by an independent model that tested replication.

**Symptom.** A `QUORUM` write that started after a column's `DROP` had succeeded failed on a node that had missed it, but its other values
reached all replicas.

**Cause.** The coordinator logs a write while it sends it, so the refusals came too late, and catch-up is never refused. Only writes below a
quorum took a schema lease first.

**Fix.** Every write takes one. A lease is per table, level and set of replicas. Concurrent writes share one renewal, and a write renews a lease
that is half over without waiting for it. A majority of the local datacenter grants it, so that a global `QUORUM` pays no second remote round trip.
A replica grants it only once it has the sender's definition. Otherwise it could store a value of a new column, and then serve a reader that lacks the column.

**Cost.** A write that follows no write to the same table and replicas on its core within 25 ms takes one more round trip, without disk access. A busy
core sends at most 80 renewals per second for each lease.

**Tests.** `MissedRemovalLevelTest.WriteOfADroppedColumnFailsAndStoresNothing`, now at every level, and `MissedRemovalTest.LeaseOfABusyTableAddsNoRoundTrip`.
The simulation requires every write to one partition to be complete if any part of it is read.

**Timeouts.** With request timeouts of 8 and 150 ms on saturated CPUs, an independent model that tested the fence counted 1.4 to 2 times as many write timeouts as on 0.2.0.
In short runs of its load without faults, the timeouts were 10% and 14% of the successful writes with leases, and 9% in a build that skipped them. The runs vary too much to tell the round trip's share.
