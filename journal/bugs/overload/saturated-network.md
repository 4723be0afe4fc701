# A saturated network collapses throughput, and multiplies hedges

**Found by** the [run on 1,280 cores](../../measurements/where-the-time-goes.md). No result was wrong. This entry has the causes, the
numbers of the first prototypes, and the [fixes](#fixes). Only a client's limit on requests in flight restored throughput. Changes to the hedges reduced traffic and memory, but served no request.

The server has since learnt to [shed the lookups of congested connections](../../design/lookup-throttle.md), which ends the collapse for any driver.

## Reproduction

`Simulation::set_send_bandwidth()` gives a machine one FIFO queue for all that it sends. It drops nothing, and has no congestion control and no limit on input, so it is only a rough model of a tunnel.
One open-loop session reads cached rows of 1 KB at `LOCAL_QUORUM` with a timeout of 500 ms. Each node has one core.

| Workload | Nodes | Bandwidth of each | Most that was served without a fix | Offered |
|---|---|---|---|---|
| Lookups of one key | 3 | 210 KB/s | 450/s. At 500/s, under 1% succeed | 1,000/s |
| `IN` queries for 50 keys | 12 | 1 MB/s | 56/s | 200/s |

Ranges are those of three seeds, from 4 to 8 s after the bandwidth was limited. Temporary counters and a sampling heap profiler gave the causes.

## Causes

**The collapse does not need the hedges.** No lookup succeeds although no hedge is exempt from the budget then. The queue's delay exceeds the timeout, so the link carries only responses that nobody awaits.
A part of an `IN` query also carries a relative timeout, which starts again at its arrival, so its receiver cannot tell that it has expired.

**The exemption causes the excess of hedges, as guessed.** 90% to 91% of them were exempt because the round awaited a silent replica. There were more hedges than rounds, where the budget allows a tenth.

**Wrong guess: a saturated node sees all its peers as silent.** In 79% of the checks in which a single read awaited a silent replica, it had a spare that did not count as silent. For parts it was a third.
Only awaited peers are pinged, and any input answers a ping. So peers alternate between the two states, and silence says little about which of them is faster.

**Memory in the simulator.** The heap of all 12 nodes and the simulator grew by 148 MiB in 16 s, and was still growing (one seed). The simulator has no heap budget, so nothing reacts to that.

| Holder | MiB | With no exemption |
|---|---|---|
| Reads in progress, with their results | 69 | 15 |
| Output buffers of internode connections | 30 | 0 |
| The simulated network, which stands for the kernel | 47 | 4 |

The output buffers have a limit for each connection, of 4 MiB for calls and 16 MiB for responses, but none for a core. On 160 nodes, a core had about 190 connections and 96 MiB.

**Memory on the machines.** Their samples show that the 139% were resident memory, and that exempt hedges were probably not the main cause there. This is the largest node, whose budget was 768 MiB:

| Seconds | Resident MiB | Live heap | Of that, cache | Hedges/s | Deferred hedges/s | Sends/s that a full queue refused |
|---|---|---|---|---|---|---|
| 0 | 827 | 681 | 393 | 2,300 | 200 | 0 |
| 2 | 993 | **784** | 310 | 9,900 | 40,000 | 0 |
| 4 | 1,024 | 681 | 208 | 4,500 | 326,000 | 0 |
| 10 | 1,042 | 671 | 189 | 7,900 | 179,000 | 23,000 |
| 22 | **1,067** | 656 | 191 | 55,000 | 104,000 | 0 |

Four fifths of the growth came within 4 s, while the budget still deferred most hedges. The heap outside the cache grew by 190 MiB in 2 s, faster than the cache shrank, and the memory that the allocator
mapped [beyond its arena](../../design/memory-limit.md) stayed resident. No metric says what those 190 MiB were. The simulator suggests waiting reads first: the calls of peers may reserve a constant 32 MiB on each core,
which was a third of this budget. 30 of the 160 nodes exceeded 105% of the budget plus 32 MiB, and 19 of those had a full send queue at some time.

## Prototypes

Commit `a11525fd` has them, and `b7279682` removes them.

- **Responsive spare:** a hedge is exempt only if a spare replica is not silent. A part needs one for each of its keys.
- **One node:** a core exempts the hedges around one remote node, until that node has needed none for 100 ms.
- **No exemption:** all hedges of reads need the budget. It shows the most that such a change can gain.
- **Client limit:** a session fails a request at once with `overloaded` while its limit of requests is in flight. The limit starts at 1,024. After a result that took longer than a share of its timeout, it becomes 0.7 of
  the number in flight, at least 4, and requests that were sent earlier do not lower it again. Any other result adds `1 / sqrt(limit)` if half of the limit is in use.

| `IN` queries, each change by itself | Succeeded/s | Hedges/s | Internode frames/s | Heap, from 39 MiB |
|---|---|---|---|---|
| Unchanged | 0 | 41,600 to 42,000 | 167,000 to 168,000 | 127 to 136 |
| Responsive spare | 0 | 17,500 to 25,200 | 120,000 to 141,000 | 95 to 98 |
| One node | 0 | 2,300 to 2,700 | 31,000 to 36,000 | 56 to 57 |
| No exemption | 0 | 790 to 840 | 27,000 to 28,000 | 55 to 57 |
| Client limit, 1/4 of the timeout | **51 to 52** | 29 to 95 | 1,900 to 3,300 | 41 |
| Client limit, 1/20 of the timeout | 39 to 40 | 34 to 135 | 1,600 to 3,000 | 41 |
| Together: the limit at 1/4, and no exemption | 53 to 57 | 13 to 117 | 1,800 to 3,600 | 41 to 42 |

| Lookups | Succeeded/s | Their p50 and p99, ms |
|---|---|---|
| Unchanged, responsive spare, or no exemption | 0 | |
| Client limit, 1/4 of the timeout | **436 to 441** | 90 to 93, 152 to 172 |
| Client limit, 1/20 of the timeout | 368 to 372 | 23, 45 to 48 |

With the limit, no request timed out in these periods. The others were rejected at once.

## Costs

- **A limit for the whole session turns one frozen node into an outage** if hedging is off. In `StockRoutingTrafficTest.CopiesFromAnOutageStopDisplacingPreferredKeys`, 13,734 of 19,838 reads failed
  during the pause, instead of none. The frozen node's requests fill the limit. With hedging, a frozen node among 12 caused no rejection.
- **The limit rejects load that the network can carry.** At 400 lookups/s, it rejected 5% to 7% in the first 4 s after the bandwidth fell, and none later. Without it, none failed. A pause of all nodes for 300 ms cost at most one request.
- **The three changes to the exemption showed no cost,** in 51 simulation tests of replica choice, multi-partition reads, disk overload and client availability. So those tests do not show what the exemption gains.
  A frozen node at a rate that empties the budget was not measured.

## Fixes

| Bug | Fix | Test |
|---|---|---|
| Throughput collapses | The [client's limit](../../design/client-limit.md), and the server's throttle | `*ShortageTest.ThroughputHolds*` |
| A reduction of the bandwidth fails a feasible rate | The client assumes that no spare is faster than its last response | `NetworkShortageTest.BandwidthReductionFailsNoRequestOfAFeasibleRate` |
| Hedges exceed their budget | The exemption for one node, as in the prototype | `UnlimitedMultiReadShortageTest.HedgesStayWithinTheirBudget` |
| The send queues have no common limit | `SendQueueShare` | `RpcTest.SendQueuesOfManyPeersShareOneLimit` |

**The failures at a feasible rate came from the client's hedges.** A tail latency rises by half with each sample, so after a reduction the spares seemed fast for 17 samples. A moved read sends
its result twice. These are the reductions of 200 in which a request failed, at 400 lookups/s:

| A spare's latency is at least | Without the client's limit | With a limit from a quarter of the timeout on |
|---|---|---|
| Its tail, as before | 14 | 96 |
| The session's typical latency | 8 | 82 |
| That of the slower spare | 1 | 25 |
| **Its last latency** | **0** | 5, and 0 from half of the timeout on |
| No hedging | 0 | 2 |

**Send queues.** A plain sum would let one frozen node of 32 cores stop the healthy links. So a queue may grow until it equals the unused rest of the total, which leaves a healthy link as much as each stalled one has.
Each connection records its size when it sends, receives or checks its liveness, so the sum needs no callback from the sockets.

**Not fixed.** A part of an `IN` query still cannot tell that it has expired: that needs the one-way delay, or comparable clocks. The calls of peers may still reserve a constant 32 MiB on each core.
Neither the exemption for one node nor the limit of the queues has run on 160 nodes, so the excess of resident memory there is not shown to be gone.

**400 lookups/s are not a safe control.** The first test once asserted that none fails at that rate, and unrelated commits broke it. These are the seeds of 40 in which a request failed within 2 s of the reduction of the bandwidth:

| Lookups/s | Release 0.4.0 | Before release 0.5.0 |
|---|---|---|
| 300 | 0 | 0 |
| 350 | 0 | 1 |
| 375 | 6 | 8 |
| 400 | 11 | 12 |

So the control has 300/s, and the failures at 400/s have their own test. A wrong guess was that a random burst starts them: after 2 s at 300/s, 30 s at 400/s failed no request with any of 100 seeds. They need the sudden reduction.
