# Cost per node in a large cluster

**Problem.** Nothing that a node does should grow with the cluster. Reading the code found six things that
did, and the runs of [docs/internals/scale.md](../../docs/internals/scale.md) found two more.

| What | Before | Now |
|---|---|---|
| Ring and replica maps | A comparison sort, then a walk of the ring from each range. With one node in a rack of its own, each walk crossed 1,000 tokens | A bucket sort and one backward pass, with a yield between steps |
| A node's own ranges | 12,000 lookups, repeated for each of 45 witnesses at start | One scan of the replica array |
| Schema agreement | The coordinator called every node: 1,000 new connections | It waits for the change count in gossip |
| Idle witnesses | 45 calls a second | Four, until either side writes |
| Probe neighbors | All within a third of the ids, so a failed block of ids had nodes that nobody probed | Spread around the ids, with the same 10 hops at 1,000 nodes |
| Voters | The first five nodes for ever, even if in one rack | Moved when that spreads them better |

Still proportional to the cluster: the topology itself (200 KB at 1,000 nodes), one gossip entry from each node
for each schema change, since `system.peers` lists them all, and the leader's calls during a topology change.

## Idle CPU

The simulation counted 35 frames a second at 60, 200 and 1,000 nodes, so the limit of 2% looked safe. On
one-core virtual machines the median was 4.8%.

| Change | Median idle CPU | Sleeps/s |
|---|---|---|
| None | 4.6% | |
| `idle_poll_us=0`, on every second node of the same run | 3.65% | 350 |
| No polling after long waits, the stall timer disarmed before a sleep, and slower Raft ticks outside the group | 0.6% (another set of machines, at 1,000 nodes) | About 60 |

The first guess was polling, which was a fifth of it. The profile showed `_Unwind_Find_FDE`: the stall
detector's one-shot timer expired during each sleep, woke the core and captured a backtrace of nothing.

The stalls over 2 ms were mostly OpenSSL loading its algorithms in the first handshake. That now happens on the
auxiliary thread.

A first run of 100 processes on one busy machine failed nearly every measure: all were in one session, so the
scheduler gave them one share between them, and some did not answer for 5 s. With a session for each node, and
2,000 operations/s instead of 5,000, only one stall remained.

## Connections of the metadata leader

One of 1,000 idle machines had 790 connections, and the simulation showed at most 87. The simulation had measured 80 s after the formation,
before the first purge round. Over five minutes it shows two causes, both on the leader:

| Cause | Change |
|---|---|
| Each node confirms its metadata with the leader before its purge rounds, every 150 s, and a connection lasts 60 s | The ids form blocks of about the square root of the node count, and the first live node of each relays for the others. Relayed barriers already existed for broken links. After a failure or one second, the node calls the leader itself. |
| The leader asks every node which timestamp floors it needs, every 300 s | It asks that many random nodes, each of which asks a part of the others. |

Clusters of up to 32 nodes are unchanged. At 120 simulated nodes, the leader gained 73 connections during purge rounds with only the second change, and gains 22 with both.

A third cause remains. If a keyspace has a batch log, each node raises a cutoff on the replicas of all 256 buckets and reads them, in every round.
One node could do that for all, but the result is valid only relative to the replay counts that each round has probed, so sharing it needs a new safety argument.

## Long slices at 1,000 nodes

A temporary probe in the simulation took the CPU time between yield checks, with a backtrace from a 200 us timer. It overstates: 1,000 nodes
share one CPU's caches, and the machine was compiling. One run each, from the formation through the join of a further node:

| Version | Slices over 0.5 ms | Over 1 ms | Over 2 ms |
|---|---|---|---|
| Before | 47,963 | 22,691 | 3,365 |
| After | 20,737 | 3,058 | 337 |

| Cause | Median of its long slices | Change |
|---|---|---|
| Saving the metadata: a coroutine for each byte of an id, and yields only after tables | 1.7 ms | Yields after each node |
| Publishing the topology to a core by encoding and decoding it | 0.6 and 0.9 ms | Copies it: 17 us against 372 with warm caches |
| Encoding one gossip message for all neighbors | 0.7 ms | Yields after each |
| Building the ring, and the two placements of a transition | 0.6 and 0.9 ms | None; the ring takes 93 us with warm caches |
| The whole metadata for a joining node | 0.6 ms to encode | None; the topology takes 146 us with warm caches |

## Forty nodes against five

The target was 80% of the rate per core. It was missed, and the first two attempts measured the machines.

1. **Two-core machines: 1,000 against 1,350 operations/s (74%).** The server's core was a third busy. A timer loop
   showed the whole guest frozen for 20 ms of every 100: the host counts its own network work against the
   machine's CPU quota.
2. **Four-core machines and seven client machines.** The clients' network tunnels saturated near 20,000
   operations/s each, which only the large cluster reaches.
3. **Four-core machines and 28 client machines: 2,600 against 5,500 (47%).**

At the limit the server's core is about a third busy, so the limit is packets through the tunnel. The difference
between the sizes is real, though. With 4 peers, messages share sends as the load rises; with 39, each link
carries about 200 a second and none do. One node at 2,330 operations/s made 10,570 sends/s:

| Sends/s | For |
|---|---|
| 2,330 | Responses to clients |
| 3,850 | Checks of reads, and their answers |
| 1,620 | Replica writes, and their acknowledgements |
| 560 | Hedges, and their answers |
| About 2,400 (the remainder) | Mostly watermark reports |

### A fair method, and a worse result

The guess was that the method had caused part of the miss: 28 clients served eight times the load, and the five
nodes were five machines of the 40. `tests/scale/throughput.py` runs eight clusters of five and one of 40 on the same
machines with the same 16 clients. The guess was wrong: **2,000 against at least 5,000 (40% at most)**, on other machines
than before. A node also has 30 peers, not 39.

| Option | Result |
|---|---|
| A watermark waits up to 8 ms for the next frame on its link | Kept. 40 local processes at 800 operations/s each, alternating: 3.85, 3.87, 3.84 sends per operation against 4.10, 4.06, 4.03. CPU was 184, 189, 169 us against 187, 168, 165, so no gain shows there. Checks lose nothing, since the watermark precedes them. It helps five nodes too, so it does not improve the ratio. |
| 4 tokens: 14 peers | 2,500 instead of 2,000 operations/s, but the fullest node owns 1.11 times the mean, and 1.17 after growing to 50 in three racks. Available as `tokens_per_node`. Its CPU per operation was higher; each layout ran on another virtual CPU, which may be the cause. |
| 1 token: 4 peers, as in five nodes | Not run. The fullest node owns 1.22 times the mean. An evenly spaced ring would be exact at 40, but ten more nodes relieve only 30 of the 40, which leaves 1.25. |
| Checks go to fewer peers | Not built. A node's 36 ranges need about two checkers for each token. At 20,000 reads/s and a send interval of 200 us, Poisson arrivals then share 7% of their sends instead of 2%. |

So the limits on balance and the target for throughput pull against each other while tokens never move. Both could
hold with one token for each node and a transition that moves tokens after a join.

Both layouts reach 20 ms at a similar packet rate: 33,000 TCP segments/s for each machine with 40 nodes and over 46,000
with five, at 2.0 to 2.2 busy cores, of which the server has 0.4. Five nodes fell from 2.5 to 2.1 sends per operation
between 3,000 and 5,000 operations/s.

Nine earlier steps of the same run are not published. They began after their start time, so the clients drifted up to 4 s
apart and the layouts overlapped. Their late shares at 3,000, 4,000 and 6,000 were 3.6%, 0.4% and 4.3% for five nodes,
5.5%, 19% and 40% for 40, and 2.3%, 5.5% and 18% with 4 tokens.

Replica groups resolved that conflict: see [token allocation](token-allocation.md).

## Forty nodes against six, with replica groups

The set-up was that of [docs/internals/scale.md](../../docs/internals/scale.md#forty-nodes-against-six), but a server of six had 3 client connections. Each figure is one run of 7 s.

| Operations/s per core | 6 nodes: reads over 20 ms | 40 nodes | 40 nodes, `replica_groupings: 0` |
|---|---|---|---|
| 2,000 | 0.1% | 0.1% | 0.2% |
| 3,000 | 0.2% | 0.9%, 0.6%, 0.4% | 1.0% |
| 3,600 | | 0.6%, 0.6%, 0.4% | |
| 4,500 | 0.2% | 2.6% | 6.5% |
| 5,200 | 0.1%, 0.2%, 0.2% | | |
| 6,000 | 1.1%, 0.3%, 0.3% | 4.8% | |
| 8,000 | 1.1% | 10% | |

For 55 s, 42 nodes then served 3,000 operations/s per core. One node was frozen after 11 s, and started with an empty disk 12 s
later. It streamed its 770 MB in 21 s. Of 7 million operations 16 failed, no answer was wrong, and 0.5% of the reads took over 20 ms.

## Forty nodes against six, with equal connections

The guess was that skew and the incomplete group limit 40 nodes. They do not on these machines: the busiest node has 1.1 to 1.6 times the
mean of requests at either size (2.2 once, without skew, since clients avoid slow machines), and no core was over 67% busy. A server machine uses 2.2 CPUs, of which
the node has 0.4. Hedges were 0.06 to 0.09 per operation at either size. Reads over 20 ms, by operations/s per core; each figure is one run of 7 s:

| Series | 6 nodes | 40 nodes |
|---|---|---|
| 1. One machine used 3 CPUs for a third of the others' packets | 5,000: 1.4%, 2.2%. 6,500: 2.2%. 8,000: 1.9% | 4,000: 1.3%. 5,000: 3.0%, 2.5%. 6,500: 6.8% |
| The same with 3 connections per server instead of 21 | 8,000: 0.6% | |
| The same without skew, so with more cache misses | 6,500: 3.0% | 6,500: 14% |
| 2. That machine replaced | 5,000: 0.5%. 6,500: 0.9%, 0.8%. 8,000: 1.6%. 10,000: 3.3% | 3,000: 0.8%. 4,000: 2.2%, 2.8%. 5,000: 3.9% |
| 3. Seven processes on each client machine, which sends to every server; 147 connections per server | 3,000: 0.9%, 1.8%. Five more runs at 2,000 to 4,000: 9% to 12% | 2,000: 1.0%, 1.9%. 2,500: 2.8%. 3,000: 1.6%, 3.3%. 4,000: 3.4% |
| 4. As 2, with both layouts on one virtual CPU | 5,000: 2.1%, 1.1%, 2.9%. 6,500: 3.4%, 2.0%, 4.8% | 3,000: 0.7%, 1.8%, 2.9%. 4,000: 2.3%, 3.2%, 3.4% |

Series 3 halves the rate of six nodes without any change to the servers, so the clients' side and the network weigh more than the cluster's size.
Its five bad runs are unexplained: each directly followed a run of 40 nodes. In the two that were examined, a client machine retransmitted over 100 segments a
second instead of none, and no server's queue delay rose. The machines grew noisier from series to series, so only neighbouring runs compare.

### Spreading warm keys

With Zipf 0.8, the most read key of 40 nodes is 42% of a node's mean reads, far below `hot_key_rate`. `e8acf6a` counts 512 samples at a time, and
tells the client to read a key from all of its replicas if it takes 2% of a core. `6329ffe` removes it again.

| Alternating runs | With | Without |
|---|---|---|
| 40 machines at 4,000: reads over 20 ms | 2.3%, 3.2%, 3.4% | 2.5%, 3.6%, 4.8%, each later in a worsening series |
| The same at 5,000 | 2.5%, 3.9% | 3.1%, 3.3% |
| 6 local nodes, cached, Zipf 1.0, 15,000 per core: requests of the busiest over the mean | 1.17, 1.17 | 1.31, 1.32 |
| The same: greatest core load, at a mean of 55% | 61%, 66% | 63%, 71% |
| The same: read p99 | 1.28, 1.28 ms | 1.15, 0.98 ms |

In a third local pair, 10% and 35% of the reads were late, with timeouts; the machine was shared, and the cause was not found. The hint evens out requests,
but a warm key is cached and cheap, so the load moves less, and no run showed a higher rate. It may pay where cores saturate: that was not measured.

## The scale check with replica groups

[docs/internals/scale.md](../../docs/internals/scale.md#up-to-1000-nodes) has the result. Forming the groups anew at each join was feared to be slow on real machines, but joins are admitted
in batches: 1,000 nodes formed in 17 epochs. Idle frames were 97 a second, against 42 without groups and 39 for 100 local processes. The idle window began
about 260 s after the first table was created. Of four nodes sampled later, two were advancing their purge horizons and used 1.2% of a core, and two were not and used 0.5%.
Purge rounds are therefore the probable cause. One node had 790 connections; its role was not recorded, and the metadata leader is the guess.

## The scale check without replica groups

Each column is one run, on virtual machines of one core.

| | Limit | 1,000 simulated | 100 on one busy machine | 300 machines | 1,000 machines |
|---|---|---|---|---|---|
| Formation | 300 s | 3 s | 45 s, 28 of them to start the processes | 14 s | 85 s for 991 nodes, 217 s for all (1) |
| Schema agreement in the client, worst | 5 s | 0.24 s | 0.06 s | 0.20 s | 0.45 s |
| Dead node noticed by all | 10 s | 5.3 s | 3.5 s | 4.3 s | 5.3 s |
| All serve again after the restart of a tenth | | 0.2 s | 17 s | 1.0 s | 1.5 s |
| Down marks of running nodes | 0 | 0 | 0 | 0 | 0 |
| Idle CPU, median and greatest | 2% | | 0.4%, 0.8% | (2) | 0.6%, 0.9% |
| Idle frames/s, median | | 41 | 39 | 35 | 42 |
| Internode connections, greatest (3) | | 63 | 143 | 107 | 107 |
| Logged stalls over 2 ms, and the longest | 0 | | 16, 4.7 ms (4) | (2) | 30, 5.5 ms (4) |
| Operations | | | 121,000 | 599,000 | 598,000 |
| Errors; wrong answers | | 0; 0 | 1; 0 | 5; 0 | 4; 0 |
| Round trip, median | | 2.5 ms | 0.06 ms | 2.0 ms | 2.0 ms, but up to 16 ms for a node |
| Read p50, p99 of the slower client | | | 0.6, 7 ms | 4.1, 10 ms | 8.1, 48 ms |

1. Nine nodes exited after joining, because `shard_aware_port` was in use by then, and were started again with
   another. Keep all ports below the kernel's range of ephemeral ports.
2. This run preceded the fixes for idle CPU and stalls in this entry.
3. The simulation counts them after the idle ones have expired.
4. On 29 nodes, in scattered code, and none with a backtrace in the ring or the metadata. The host taking the CPU
   from a guest looks the same, and is the probable cause. Those of the 100 processes were as scattered.

## A hang that looked like a Raft bug

Several seeds ended with no metadata leader. In the one examined, the fault injector wiped a second voter of three
0.2 s after the first had lost its Raft state and recovered its *data*. Replacing a vote needs a leader, and an election
takes 1 to 2 s. No quorum survives that, so the injector now waits for the vote, and operators have a metric for it.

## The collapse of twelve nodes

On `2cb554c`, `bid-lookup` with `--fleet` at 24,000 operations/s per core had a read p99 of 4.7 ms in its first 120 s, and
33% and 43% errors in the next two runs. The compaction backlog grew from 2.4 to 6.6 GB, and memory reached 122% of its
budget. The host withheld the processors for 28 s, against at most 0.5 s in other series, and `83755f4` did not run beside
it, so the host and a regression were both suspected.

Wrong guess: that a run of 7 s, which had passed at this rate, predicts a long one. It ends before compaction falls behind.

It was neither: both versions collapse on a quiet host. Once the shared disk saturated, reads left their preferred replicas for cold ones
([replica scores](replica-score.md)), and the deep queue lowered the device's throughput ([read depth](disk-scheduler.md#the-depth-of-foreground-reads)).
On `bd97e8c` the disk still saturates at 24,000, but the cluster recovers: see [its rates](../measurements/rates-of-0.2.0.md#rates).
