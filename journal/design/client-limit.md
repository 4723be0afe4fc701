# The client's limit on requests in flight

## Problem

At twice a link's capacity, [15% of that capacity succeeded](../bugs/overload/saturated-network.md). At 1.5 times the CPU's, 99% of the served reads were late, because a rejection costs a server
a third of a read, and its queue must be long before it may reject. Only a client can shed for free.

The two prototypes were always on. One rejected load that the network could carry and made a frozen node an outage. The other rejected 2.8% at a rate that had no errors.

## Decision

One controller, `ConcurrencyLimit`, which is off until there is evidence of an overload. [Overload internals](../../docs/internals/overload.md#the-limit-in-the-c-client) has its rules.

- **A limit on concurrency, not a share to reject.** It follows a change of the offered rate or of the capacity without any update, and it drains a queue at once. Its fraction is a probability, so it also works below one request.
- **Two targets.** On separate machines, throughput rose with the latency up to 155 ms, so a network gets a target of hundreds of milliseconds. A core is worth 1.2 ms. The client cannot tell the two causes apart by latency, but the core's rejection does.
- **Evidence from results only,** including those of abandoned requests. A frozen node returns none, so it starts nothing.
- **Growth, not a threshold.** A pause, a burst, a longer round trip and a closed loop all cross any threshold. None makes the latency, a node's requests in flight and the session's calls all keep growing.
- **Delayed rejections find closed loops.** A caller that retries keeps a limit busy for ever. If rejections are held for 60 ms, such callers stop sending, and an open loop does not.

Considered and not built: a queue in the client, which makes every rejection slow, and mirroring the server's share of rejections, which leaves the latency at that of the server's shedding.

## Measurements

In the simulator, without the server's throttle for congested connections. The network cases are those of the [bug](../bugs/overload/saturated-network.md#reproduction).

| Case | Capacity | Before | With the limit |
|---|---|---|---|
| 1,000 lookups/s from one session | 467/s | 0 | 467/s, from the second second on |
| The same from 10 sessions | | 0 | 455/s, from the third |
| The same from 40 sessions | | 0 | 450/s, from the eighth |
| 200 `IN` queries/s from one session, and from eight | About 56/s | 0 | 51/s and 58/s |
| 50,000 operations/s on three cores: reads within 2 ms | 24,700/s at 1% to 2% late | Not run | 23,100/s, and no late write |

On real processes: three nodes of one core and 256 MiB with 550,000 users of `bid-lookup`, eight client threads, 128 connections per core, and 0.1% of steal time. Runs of 7 s alternated, and the
cells are means of their last six seconds, per core. No answer was wrong. A closed loop saturated at 46,000 operations/s. Up to 38,000, of which 31,700 are reads, nothing was rejected and about 1% were late.

| Offered | Limit | Reads/s within 2 ms | Operations/s that succeeded | p50 and p99 of the served reads in one second, ms | Failed writes in 7 s, all cores |
|---|---|---|---|---|---|
| 70,000 | Off | 550, 530, 530 | 48,700, 50,900, 51,700 | 12 to 19, 56 to 63 | 65,333, 51,782, 46,657 |
| 70,000 | On | **36,900, 35,400, 36,900** | 50,100, 50,100, 49,700 | 1.2 to 1.3, 2.4 to 2.5 | 1,712, 2,685, 2,105 |
| 140,000, one run | Off | 170 | 54,700 | 15, 42 | 284,186 |
| 140,000, one run | On | 19,600, and falling | 45,600 | 1.4, 2.9 | 3,712 |

At 140,000 the writes alone are 23,000/s, and all are admitted.

## What failed

| First version | Result | Change |
|---|---|---|
| A limit for each node, also for `IN` queries | A node had 5 results a second, so nothing was rejected for 6 s | One limit for all queries of a session |
| Four results for each sample | 40 sessions of 25 requests/s served nothing for 10 s | A sample also ends after a time. They serve 97% of the capacity after 6 s |
| Only growth is evidence | Timeouts kept the queue level, and the sessions that had missed its growth never started. Eight sessions served 1 of 56 queries/s | Results that keep coming too late are evidence too: 58 queries/s |
| A core's limit starts after 80 ms of rejections | The first sessions ended the rejections, so the others never started, and the first gave up. 2,000 to 22,000 reads/s per core were on time | It starts at the first rejection, which all sessions get together |
| It starts only if a lookup has taken under 0.5 ms | A session that began under overload had no such lookup: up to 13 of 24 limits never started | The handshake counts, and the bound is the target |
| One probe for a closed loop | A stalled thread passed for one, and then overloaded the core | Two probes |
| A closed loop must stop sending during a probe | Its callers waited at another core, and kept arriving | A constant count of the session's calls shows it too |
| The limit changes by the square root of the error, also while it rejects nothing | It varied between 1 and 14 | The fourth root, and growth only after a rejection or without any queue |

## Costs

- On a saturated core, 1% fewer requests succeeded than without the limit at 1.5 times its capacity, and 17% fewer at three times.
- After its cause has ended, a closed loop can get rejections for up to two more seconds.
- A core's limit ends every 10 s, so a lasting overload then has about 0.3 s of late reads, and the server rejects some writes.
- Writes are not limited for CPU time. If they alone saturate a core, the limit gives up and the server sheds.
- Ten sparse sessions at 89% of a link's capacity had rejections after 4 of 200 sudden reductions of the bandwidth.
- With the server's throttle for congested connections, and 24 seeds of each test: after a second halving of the bandwidth two runs served 67% and 83% of the capacity, and two runs of writes alone under 80%.
  A closed loop whose latency is near its timeout had up to 40 rejections in 30 s in three runs, each beside timeouts. Comparing the calls with those of the previous step did not change that.
  That had [another cause](../bugs/overload/closed-loop-limited-by-abandoned-requests.md).
