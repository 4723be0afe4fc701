# Sparse connections used a congested link for expired lookups

**Found by** `CongestedConnectionTest.SparseConnectionsKeepTheirThroughput`, after unrelated changes of the schedule: 425 lookups succeeded in 2 s, 75% of the capacity.

**Cause.** The [throttle](../../design/lookup-throttle.md) filled every free slot of a window. A connection with 11 arrivals a second often has no recent lookup at that moment, so even its newest one was old.
Such a connection also went for over 1 s without a new peak of its backlog, and then served its oldest lookups. In the failing period, a quarter of the released lookups had waited for over 250 ms, with
about 220 ms of delivery ahead and a timeout of 500 ms.

**Fix.** While a connection is served newest first and its backlog grows, it releases no lookup that has waited for over 200 ms. The other connections get that bandwidth. Old lookups are released 1 s after
the last peak, or when their memory is full.

| Variant | Seeds that fail the test | Mean share of the capacity in seconds 4-6 | Lowest share in any period |
|---|---|---|---|
| Before | 3 of 192 | 88% | 75% |
| Defer lookups older than 200 ms (chosen) | 0 of 192 | 99% | 89% |
| The same with 100 ms | 0 of 48 | 99% | 91% |
| Newest first for 3 s after a peak, instead of 1 s | 0 of 48 | 93% | 88% |

**Cost.** A saturating closed loop can look like growth, and its tail latency then rises. With 100 in flight on the same links (means of 12 seeds), p99 went from 1.2 s to 1.9 s with one connection per core, and from
2.0 s to 2.4 s with 16. With 300 or 1,000 in flight it did not rise. Throughput was the same in all cases, and no request failed.

**Test.** The one above, unchanged. The fix was not measured on real TCP.
