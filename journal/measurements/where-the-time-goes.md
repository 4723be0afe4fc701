# Where the time goes

This run preceded release 0.4.0. [A later one](where-the-time-goes-in-0.5.0.md) has the present table.

The question for separate machines: do 1,280 server cores serve the main job at 3 million operations/s, at which rate do they stop, and what do they wait for?
One machine cannot run 1,280 busy cores.

**They do not serve it on these machines.** They served 1.5 million operations/s with 0.1% errors, and at most 2.06 million, with the cores 18% busy. The
machines' network is the limit. No rate met the read p99 of 2 ms, which is less than one round trip there. None of 188 million checked reads was wrong.

## Set-up

**This is the full number of cores, but not the full size.** That is 40 nodes of 32 cores with 30 TB, and the machines had at most 8 CPUs and 32 GiB of disk.

- **Cluster:** 160 nodes of 8 cores, each on a virtual machine of 8 CPUs, with `memory_per_core` 96M and `idle_poll_us` 0. They held 42 million users: 172 GB of payload, and on each node four times its memory.
  96 further machines ran four client threads each, so a core had 384 connections. Traffic passed through tunnels that use the machines' own CPUs. The median server lost 11% of its CPU time to steal, and the worst 64%.
- **One machine:** the fleet shape of 12 nodes x 1 core with 2.2 million users and one disk. It shows the costs without tunnels. Its steal time of 0.9% allows no latency verdict;
  [quieter runs](../../docs/internals/performance.md#rates) at that rate had a read p99 of 1.5 to 1.8 ms.

Both ran `258e76f5`, and every figure is from one run. [Scale](../../docs/internals/scale.md#1280-cores) has the commands. The cluster used 620 core-hours, and a rehearsal on 16 machines 24.

## The table

Three values are those of half of the machines, of 90%, and of the last. Shares are of the servers' CPU time up to the 90%, from `perf` samples that are
classified by call stack, on ten of the 160 servers. *Other* is the tunnels and the system's threads. *Waiting* is idle time, with idle polling.

| Phase | Measure | 1,280 cores | One machine, 12 cores |
|---|---|---|---|
| Formation | Finished after | 6.9, 6.9, 7.0 s | Not measured |
| | Limit | 1.9 s, when the last process had been started | |
| | Computing, sending, disk, other, waiting | 2%, 0%, 0%, 2%, 96% | |
| | Waiting for | The seeds to found the cluster, until 5.4 s. Admitting the other nodes took 0.7 s | |
| | Why last | There is no tail | |
| Load | Finished after | 200, 213, **252 s**, by client. The first 25 s are the benchmark's start | 168, 168, 168 s, by node |
| | Limit | 90 s: 166 million batches of 10 packets, at the packet limit below. The load took **2.8 times** that | 21 s: 36 GB to the log and to SSTables once each, at 3.4 GB/s. It took **8 times** that |
| | Computing, sending, disk, other, waiting | 10%, 4%, 5%, 19%, 63% | 24%, 11%, 1%, 0%, 64% |
| | Waiting for | Round trips of 7 ms, in a closed loop of 24,576 batches. 98% of the writes over 10 ms waited for a replica, and 2% for the local disk | The disk, at a queue depth of 34. Merges raised the writes to 128 GiB, and it transfers 1.1 GiB/s of mixed traffic |
| | Why last | Slower machines. The last three clients had 30% to 37% of steal time and the median one 12%; the correlation is 0.85. The nodes' data differed by 0.7% | There is no tail |
| Settling | Backlogs drained after the load | All within one sample of 2 s, because compaction kept up | 23, 24, 25 s; the merges of standby spans ended after 71 s |
| | Limit; waiting for | 0 s; nothing | 0 s; the disk, at 950 MiB/s and a queue depth of 20 |
| Lookups | Operations/s | **2.06 million** at most, and 1.5 million with 0.1% errors. The rows below are at 1.5 million | 416,000 at most, and **288,000** within the latency target. The rows below are at 288,000 |
| | Limit | 2.8 million, from the packet limit. The most is **1.4 times** slower, and 1.5 million **1.9 times** | 360,000, from 33 us of socket calls. 288,000 is **1.25 times** slower |
| | Typical read | 28, 55, 351 ms, by client | 0.56 ms |
| | Slowest 1% of reads | 415, 499, 1,367 ms, by client | 6.4 ms |
| | Slowest 1% of writes | 482, 545, 1,426 ms, by client | 16 ms |
| | Computing, sending, disk, other, waiting | 10%, 5%, 4%, 21%, 61% | 39%, 34%, 6%, 0%, 21% |
| | Server CPU and sends per operation | 153 us, 2.9 | 33 us, 1.3 |
| | Waiting for | The network. A read takes two round trips, whose medians were 14 and 11 ms, against 3 ms at a fifth of the load. 98.5% of the reads over 10 ms waited for a replica, 1.3% for admission, and 0.01% for the disk | Requests. A sampled read over 2 ms took 3.4 ms: 1.5 for the disk, 1.5 for a replica, and 0.1 for admission |
| | Why last | Slower machines. The 16 slowest servers had a mean read of 167 ms and 52% of steal time; the faster half had 11 ms and 9%. They got fewer requests than the others | More work: the node with the hottest keys gets 13% more reads than the mean |

A second run on one machine had 0.02% of steal time, half the data and memory, and `497d0664`. At 288,000 operations/s the typical read took 0.44 ms, the slowest 1% of reads 1.28 ms, and that of writes 6.4 ms.
Of its reads over 2 ms, 36% waited mostly for the disk, 32% for CPU time or a stall, 18% for admission, and 14% for a replica. They were not concentrated on the busiest nodes.

**How the limits were counted.** Without batching and acknowledgements, the servers send or receive 6 packets for a read and 10 for a write, which is 6.7 for an operation.

- A machine of the cluster stopped at about 230,000 TCP segments/s, its tunnel's included. If a packet counts once for itself and once for the tunnel, 160 machines carry 2.8 million operations/s. The run needed 16 segments for an operation instead of 13.
- On loopback TCP, a receive and a send of 1 KB cost 10 us together. That is 33 us for an operation, or 30,000 operations/s per core, and 38 million on 1,280 cores. Only batching can exceed this limit, as it does at saturation.

## Rising load

| Offered operations/s | Succeeded | Read p50 and p99 of the median client, ms | Median round trip between servers, ms | Median core busy | Median server's TCP segments/s | Seconds measured |
|---|---|---|---|---|---|---|
| 300,000 | 300,000 | 5.0, 53 | 3.1 | 8% | 77,000 | 12 |
| 750,000 | 749,000 | 7.9, 99 | 4.8 | 12% | 135,000 | 12 |
| 1,500,000 | 1,497,000 | 28, 415 | 11 | 16% | 202,000 | 4 |
| 2,250,000 | 2,063,000 | 155, 1,476 | 26 | 17% | 211,000 | 4 |
| 3,000,000 | **1,098,000**, and falling | 264, 1,745 | 29 | 15% | 195,000 | 10 |
| 4,380,000 | **113,000** | 1,258, 1,987 | | | | 4 |

The latencies exclude failed requests. Six seconds after the last client had returned to 750,000, under 1% of the operations failed.

## Hard cases

The lookups of the first two rows ran at 750,000 operations/s.

| Case | Result |
|---|---|
| A node is killed for 16 s | Of 12 million operations, 10 reads timed out, and 91 writes failed, 90 of them on its closed connections. Read p50 and p99 were 6.7 and 92 ms. It served 5.4 s after its restart |
| 57,000 reads/s on one key, spread by the client | 22% of them were rejected, and the others took 61 ms. Its three replicas had 274,000 to 298,000 segments/s, and their busiest cores were 33% busy. 1.5% of the requests for other keys of its core failed, and 5 of the 4.5 million others |
| 3,000 bids/s, each for 100 of 250,000 candidates | No bid failed; p50 and p99 were 95 and 215 ms. A bid took 82 parts and 640 sends, because the client sent every `IN` query twice. One query reaches about 40 nodes, so it waits for the slowest of them |
| 6,000 bids/s | **96% timed out**, with the median core 10% busy. Seven nodes had a mean read of over 1 s, six of them with over 30% of steal time |
| 12,000 and 24,000 bids/s | All failed. Running nodes were marked down, and the largest node grew to 139% of its memory budget. No recovery from this was measured |

## What stands in the way

1. **Packets for each operation.** On the cluster, a send carried about 1.5 messages, and the cores were idle while the tunnels queued. On one machine, the kernel's network code is 34% of a core's time, and 43% at saturation.
   The batching intervals grow with a core's CPU load, so they stay short when the network is the bottleneck. Fewer packets need batching that follows the network's delay, or a network path without the kernel. Neither was tried.
2. **Nothing sheds load when the network is saturated.** Requests expire in the queues of sockets and tunnels, which neither the client nor the server measures. At 3 million, a third of the nodes
   rejected 29,000 requests a second and executed 1,200, but still made 26,000 sends. The scenario `bandwidth-shortage` shows a collapse without tunnels: at twice a link's capacity, 17% and 14% of that
   capacity succeeded, and all other requests timed out. This is [open](../../docs/known-issues.md#a-disk-key-or-node-is-overloaded). It probably needs a client that limits its requests in flight by their latency.
3. **The client added load.** It [took a core without latency samples for the fastest](../bugs/overload/unmeasured-core-seems-fastest.md), so it hedged without need and moved reads to the nodes that rejected them.
   That is fixed, but the cluster has not run the fix, so its share in the collapse is not known.
4. **A bid needs the slowest of 40 nodes.** A node that fell behind sent up to 34,000 hedges a second for 16,000 requests, and five times the frames of half the load. A hedge around a replica
   whose ping is overdue is exempt from the budget, and on a saturated network many pings are. This is open, and
   [the simulator reproduces it](../bugs/overload/saturated-network.md).
5. **A load on one machine waits for its merges,** which with the flushes write each byte of the SSTables about three times.

The speed work stopped here, because the first two need a new design and a physical network on which to judge it.

## Mistakes

- The first timeline began 25 to 39 s late, at a different time on each client. Distributing the scripts took a minute, and the benchmark needs up to 35 s to allocate its record of 42 million users.
  So the steps overlapped, their common periods were short, and the first kill came before most of the traffic. The two lowest rates and the kill are from a second timeline, which started on time.
- One core was 97% busy when the bids collapsed, which suggested the hottest candidate as the only cause. That core's machine had 54% of steal time. The node with the most requests had a mean read of 8 ms.
- The rehearsal, with the same load on each machine, reached the equivalent of 2.6 million operations/s. The defects of the client were not noticed on its ten servers.
