# Topology changes took minutes on a slow network

**Found by** the simulation, with delayed messages.

**Cause.** A lower replication factor, and a handover after dropped writes, compare each range of each table with each peer. A core runs two repair steps at a time to bound their
memory, and a step holds its permit for the round trip even if it has no data.

**Fix.** Those two stages first probe 64 spans at a time. A probe hashes up to 32 KiB, frees the data, and sends the hash. The peer answers without data. Spans that are equal are skipped,
and all others get the same repair as before. Probes start at feature level 6, because release 0.4.0 would answer with data.

Simulated time to lower the factor from 3 to 2, on four nodes with 100 empty tables and one of 1.2 MB:

| Network | Before | After |
|---|---|---|
| A fifth of the messages is delayed by up to 50 ms | 48 s | 4.8 s |
| 40 to 50 ms each way | 351 s | 14 s |

**Rejected.** More concurrent steps: each can hold several times 256 KiB for each replica, and a peer's size is unknown before its answer.

**Cost.** The first 32 to 64 KiB of a span that is larger or differs are read twice.

**Open.** A join in the first network takes 74 s. Its spans differ unless they are empty, so a probe would help only empty tables, and was not added.
A fix needs one request that copies several small spans. The repair after a resumption still compares one span at a time.

**Tests.** `SlowNetworkTest.*ReductionOfTheFactor*`. If every probe reports equality, the one with differing spans fails, and so does `SuspendedGainerTest.HandoverRepairsTheRowsOfAnEarlierCopy`. `KnownIssueDelayedMessagesProlongAJoin` is an expected failure.
