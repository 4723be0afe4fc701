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
| The limit changes by the square root of the error, also while it rejects nothing | It varied between 1 and 14 | The fourth root, and growth only after a rejection |

## Costs

- On a saturated core, fewer requests succeed than without the limit, because the server's batches are smaller.
- After its cause has ended, a closed loop can get rejections for up to two more seconds.
- A core's limit ends every 10 s, so a lasting overload then has about 0.3 s of late reads, and the server rejects some writes.
- Writes are not limited for CPU time. If they alone saturate a core, the limit gives up and the server sheds.
- Ten sparse sessions at 89% of a link's capacity had rejections after 4 of 200 sudden reductions of the bandwidth.
