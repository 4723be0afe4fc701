# A TTL started during the coordinator's pause

**Found by** the simulation, with seed 301678. It was not reproduced on real processes.

**Symptom.** A write with a TTL of 2 s was acknowledged at 2.43 s, and was absent at 3.00 s. Its client timestamp was 0.59 s older than its send time.

**Cause.** After a pause or a full receive window, a request may be older than its arrival. If the connection's earlier timestamps were current, its client timestamp was taken
for the send time. A client that backdated one lost that much of the TTL, up to the length of the pause.

**Fix.** A client timestamp lowers only the earliest possible time of a write, and the TTL starts at the latest. If they are over a second apart, the write is refused. It cannot be
served: a delayed copy must not restart its TTL, a backdated write needs all of it, and both have the same bytes and arrival.

**Rejected by reasoning.**

- The kernel's receive time: a frozen machine or a full window delays that too.
- Distrusting a connection that has backdated a timestamp: it misses the first such write, and every retry looks like one.
- The write's timeout as the limit, as for other connections: a hedged copy could then restart its TTL by 2 s.

The first version had the limit of a second behind a full window too. A model that tested it stalled two replicas for 1.5 s, and 140 of 2,058 writes of a bulk load were refused.
There the limit is now the write's timeout.

**Cost.** Such writes get `Overloaded`, where they used to be applied late. Below those limits, the TTL ends later by the delay.

**Test.** `WriteArrivalTest.BackdatedWriteOfASynchronizedClientAfterAPauseLosesNoTtl`. Two tests had required that a delayed write is applied, and now require its refusal.

Seed 302213 of the same campaign failed because the simulation cloned a node that had just been decommissioned, and the clone refused to start. That was a mistake of the simulation, which now accepts this refusal from a node that has left.
