# Three questions on separate machines

Local nodes share one disk and 32 CPUs, so these questions need a machine for each node.

1. Does the rate per core hold from 6 to 40 nodes of several cores? Eighty busy cores and their clients do not fit on one machine.
2. With a disk for each node, do a kill, a power loss and a replacement under load leave the other nodes' latency unchanged, and the audit clean?
   On a shared disk, a rebuild's writes delay the sources' reads, and a killed process loses no unsynced data.
3. Do three datacenters at a round trip of 80 ms keep the `LOCAL_QUORUM` latency of one, also while one is cut off and catches up?
   On a shared disk, the replay to one datacenter delays the others.

All machines were virtual, and their traffic passed through tunnels that use their own CPUs, with a round trip of at least 2 ms. The source was that of
`efdcb541`; questions 2 and 3 also had the repair of `dd0b1307`. The three clusters used 132 core-hours. No checked run had a wrong answer.

## 1. From 6 to 40 nodes

42 machines of six CPUs ran seven clusters of six and one of 40, alternately. A node had two cores of 128 MiB and 1.1 GB of data. 21 further machines each ran one client
thread, over TCP. Each figure is one run of 7 s.

| Load per core | Nodes | Operations/s per core | CPU per operation, us | Sends per operation | Internode frames per operation | Reads over 20 ms, % |
|---|---|---|---|---|---|---|
| Fixed | 6 | 2,344 | 100, 104, 104 | 2.8 | 2.9 | 1.9, 2.0, 1.9 |
| | 40 | 2,344 | 109, 111, 107 | 3.0 | 3.3 | 4.7, 3.7, 3.2 |
| Fixed | 6 | 5,000 | 69, 68, 67 | 2.2 | 2.3 | 4.6, 7.8, 4.9 |
| | 40 | 5,000 | 69, 71, 69 | 2.1 | 2.7 | 12.2, 17.4, 9.6 |
| 256 in flight | 6 | 16,064, 17,116, 16,701 | 37, 35, 36 | 1.1 | 1.5 | |
| | 40 | 10,745, 11,408, 11,143 | 47, 44, 45 | 1.4 | 2.1 | |
| 1,024 in flight | 6 | 20,812, 20,575, 20,929 | 32, 32, 33 | 0.9 | 1.4 | |
| | 40 | 17,270, 17,019, 17,847 | 35, 36, 35 | 1.0 | 1.8 | |

By CPU time, 40 nodes have 91% to 99% of the rate of six at equal loads and at 1,024 requests in flight. By throughput they have 67% and 83%, below the target of 85%.
No run saturated the cores, which were at most two thirds busy on average. Both sizes stopped at 200,000 to 240,000 TCP segments/s on each machine, the tunnels' included.
The closed loops overloaded single disks, so up to 0.4% of the operations were rejected or timed out at six nodes, and up to 3.4% at forty.

A bid of `bid-ranking`, with 100 of 50,000 candidates, at 50 bids/s per core, in two runs:

| Nodes | Internode frames | Sends | CPU | Read p99 of the median client |
|---|---|---|---|---|
| 6 | 113, 105 | 53, 52 | 2.3, 2.4 ms | 20, 19 ms |
| 40 | 299, 362 | 203, 246 | 5.1, 5.8 ms | 453, 738 ms |

On 80 cores nearly every candidate is on a core of its own, so the parts of an `IN` query share nothing.

**Mistakes.** Both layouts first had the same datagram port, so a random half of the nodes served lookups over TCP only. The first bids warmed their caches for
different times, which moved them out of the measured window. Both series were discarded and repeated.

## 2. A disk for each node

Six nodes of two cores in three racks had 2.2 GB each, at 2,344 operations/s per core. The audit's recorder ran beside the benchmark. Latencies are the medians over all seconds and clients.

| Period | Read p50, p99, ms | Write p99, ms | Worst second's read p99, ms |
|---|---|---|---|
| Healthy, 28 s | 12.6, 37 | 43 | 285 |
| A node is killed, 15 s | 10.7, 30 | 36 | 96 |
| It returns, 30 s | 9.4, 29 | 32 | 45 |
| Another loses power, 10 s | 9.0, 27 | 35 | 46 |
| It returns, 30 s | 8.4, 30 | 37 | 206 |
| A third is killed and loses its disk, 8 s | 7.1, 86 | 90 | 235 |
| Its rebuild, in periods of 12 to 30 s | 6.3 to 11.3, 43 to 72 | 40 to 60 | 134 |

The benchmark had no error. The audit found no violation in 559,326 operations, and the replicas were equal afterwards.
Its recorder also calls the failing nodes and uses `ALL`, so 0.2% of its requests failed; 37 were timeouts of `QUORUM` reads, which were not examined.
The latency question stays open: about a fifth of the disk requests were late on healthy nodes, and later healthy periods had a p99 of 23 to 48 ms. The loss of the third node, and
the rebuild of 188 s, were above that. The machine itself was not replaced; the node restarted with an empty disk.
The rate of rebuilds is in [streaming](../design/streaming.md#the-backlog-of-a-stream).

When idle, `admin repair --keyspace` compared 2.3 GB on each node in 17.9 and 12.8 s, which is 65 and 91 MB/s per core. A core has two steps in flight, each with a round trip of the tunnels.

## 3. Three datacenters

Each had three nodes of two cores, with 80 ms between them. Clients in one datacenter sent 2,344 operations/s per core at `LOCAL_QUORUM`.

| Period | Read p50, ms | Read p99, ms | Write p99, ms |
|---|---|---|---|
| A keyspace in one datacenter, three runs of 15 s | 5.5, 4.6, 4.6 | 12, 11, 11 | 16, 15, 15 |
| A keyspace in all three, alternating with it | 6.8, 4.6, 8.3 | 15, 10, 25 | 18, 14, 28 |
| The same, with the audit's recorder | 11.9 | 35 | 35 |
| One datacenter is cut off for 50 s | 7.3 | 20 | 25 |
| It catches up | 4.8 | 12 | 14 |
| A second datacenter takes a third as much traffic | 6.8 | 15 | 18 |

No local request waited for the link, the benchmark had no error, and the audit found no violation in 91,650 operations. Three datacenters were slower in two of three
pairs, by less than the machines drifted, so a small cost is possible. The backlog of 395,000 records drained within 5 s of the link's return.
The last period showed [needless replays](../design/datacenter-links.md).
