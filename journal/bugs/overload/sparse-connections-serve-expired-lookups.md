# Sparse connections used a congested link for expired lookups

**Found by** `CongestedConnectionTest.SparseConnectionsKeepTheirThroughput`, after unrelated changes of the schedule: 425 lookups succeeded in 2 s, 75% of the capacity.

**Cause.** The [throttle](../../design/lookup-throttle.md) served a small backlog newest first for only 1 s after each new peak. With 11 random arrivals a second, a connection of an open loop often goes
longer without one. It then served its oldest lookups, whose clients had timed out. In the failing period, 16% of the lookups were released in that order.

**Fix.** The order lasts for 3 s after a peak.

| Variant | Seeds that fail the test | Mean share of the capacity in seconds 4-6 | Lowest share in any period | Seeds that fail `LimitFollowsTheCapacity` |
|---|---|---|---|---|
| 1 s (before) | 3 of 192 | 88% | 75% | 0 of 96 |
| 2 s | 0 of 96 | 92% | 83% | 0 of 96 |
| 3 s (chosen) | 0 of 192 | 93% | 84% | 0 of 96 |
| 1 s, in which no lookup older than 200 ms is released | 0 of 192 | 99% | 89% | **3 of 48** |
| The same, but deferring for only 400 ms after a peak | 0 of 96 | 92% | 83% | 0 of 96 |

**A wrong attempt** was the fourth row (commit "Defer old lookups while a congested connection's backlog grows"). It also saves the slots for which even the newest lookup is old. But a client with a concurrency
limit then had more timeouts and up to a third less throughput, probably because the deferred lookups occupy its limit.

**Cost.** A saturating closed loop can look like growth, and its oldest lookups then wait longer. With 100 in flight on the same links (means of 12 seeds), the maximum latency went from 2.4 s to 3.2 s with one
connection per core, and from 4.4 s to 5.1 s with 16. Its p99 rose by at most 0.2 s, also with 300 or 1,000 in flight, and its throughput was the same. The period in which full memory can shed it is 3 s too.

**Test.** The one above, unchanged. The fix was not measured on real TCP.
