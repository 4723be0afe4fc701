# Where the time goes in 0.5.0

The question for separate machines: with [batching that follows the network](../design/network-batching.md), the [client's limit](../design/client-limit.md) and [shedding](../design/lookup-throttle.md), what do 1,280 cores serve,
and does throughput stay level past the peak? [The earlier table](where-the-time-goes.md) is of a build before 0.4.0.

**The peak is 3.29 million operations/s, where 0.4.0 had 1.67 million on the same machines.** The aim of 2.2 million with 0.1% errors is missed: 2.23 million had 0.93%, and 1.5 million 0.13%.
Throughput still falls past the peak, to 52% of it when 2.3 times the peak is offered. None of 444 million checked reads was wrong. No rate met 2 ms, which is less than a round trip there.

## Set-up

160 nodes of 8 cores with `memory_per_core` 96M held 42 million users, as in the earlier run. The 384 client threads ran on 192 machines of 4 CPUs instead of 96 of 8, because
[the rehearsals](packet-limited-network.md) showed that the clients' tunnels saturate first. So release 0.4.0 was measured again: it loaded the data and ran its steps, and then all nodes restarted with `331741a0`.
Each version used its own client. Every figure is from one period of 6 to 12 s, with 15% to 19% of steal time on the servers. The new version ran second, and started with empty caches. The cluster used 606 core-hours.

## Rising load

| Offered operations/s | Succeeded, 0.4.0 | Succeeded, new | Errors, % | Read p50 and p99 of the median client, ms | Sends per operation |
|---|---|---|---|---|---|
| 750,000 | 750,000 | 750,000 | 0.00, 0.00 | 8.9, 203; 8.5, 98 | 3.9, 3.3 |
| 1,500,000 | 1,468,000 | 1,499,000 | 2.2, 0.13 | 26, 931; 15, 201 | 2.9, 2.1 |
| 2,250,000 | 1,667,000 | 2,230,000 | 26, 0.93 | 281, 1,778; 28, 369 | 2.4, 1.5 |
| 3,000,000 | 714,000 | 2,894,000 | 76, 3.5 | 348, 1,795; 62, 713 | 5.0, 1.4 |
| 3,750,000 | | **3,287,000** | 12 | 151, 1,124 | 1.3 |
| 4,500,000 | 82,000 | 2,831,000 | 98, 37 | 306, 1,977; 294, 1,443 | 48, 1.5 |
| 7,500,000 | | 1,699,000 | 77 | 361, 1,778 | 2.4 |

Pairs are 0.4.0 and the new version. Latencies exclude failed requests, and sends are per successful operation.

- **Recovery.** After the return from 7.5 to 1.5 million, 20%, 3.6%, 1.9% and 1.3% of the reads failed in the first four seconds. **Then 1% kept failing,** against 0.13% before the overload. In the next two periods of 12 s, 0.54% and 0.33% of the operations failed.
  Nearly all were rejected reads. The clients' limits for slow nodes probably end slowly; that was not verified.
- **A kill** of one node in the first of those periods, and its restart in the second, failed 91 reads by timeout and 631 writes by timeout or a closed connection. Its rejections cannot be told from the residue.
- **Stock routing** served 1.44, 1.72, 1.12 and 0.32 million of 1.5, 2.25, 3 and 4.5 million. **It still collapses.** Its 384 connections to a core are nearly idle each, and a rejection over TCP costs as many packets as a result.

## The table

Three values are those of half of the machines, of 90%, and of the last. Shares are from `perf` on ten servers. *Other* is the tunnels and the system's threads.

| Phase | Measure | Result |
|---|---|---|
| Load, with 0.4.0 | Finished after | 212, 219, **297 s**, by client. The limit is 90 s, as counted before. The new version's load was not measured at this size |
| | Waiting for | Round trips: 98% of the slow writes waited for a replica. Cores were 18% busy |
| Start with the new version | All nodes serve after | 3.9, 4.0, 4.0 s, with 94% idle CPUs. There is no tail |

| Lookups | At 2.25 million | At the peak |
|---|---|---|
| Limit | 8.4 million. It took **3.8 times** as long | **2.6 times** |
| Typical read, by client | 28, 37, 218 ms | 151, 172, 365 ms |
| Slowest 1% of reads | 369, 394, 524 ms | 1,124, 1,158, 1,376 ms |
| Computing, sending, disk, other, waiting | 13%, 4%, 4%, 20%, 59% | 15%, 5%, 3%, 20%, 57% |
| Server CPU per operation | 126 us | 95 us |
| TCP segments and datagrams per operation, the tunnels' included | 9.6 and 1.7 | 7.9 and 1.7 |
| Waiting for | Replicas. The median round trip was 15 ms, and admission took 0.09 ms | The tunnels, with a round trip of 65 ms. Waiting reads then fill the request memory, so admission took 140 ms |
| Why last | Slower machines. The 16 slowest servers had a mean read of 170 ms and 43% of steal time; the faster half 15 ms and 9% | The same: 479 ms and 26%, against 126 ms and 8% |

**The limit** assumes that internode frames cost nothing. An operation then needs about 2.2 packets on a server, each counted again in its tunnel, and a machine carries 230,000 a second.

## What stands in the way

1. **One thread carries each machine's tunnel.** At the peak it used 0.86 CPUs on the faster half of the servers, beside cores that were 23% busy. A physical network has no such thread.
2. **The slowest tenth of the machines saturates first.** At 2.25 million the servers shed only 400 requests a second, and the clients' limits rejected 20,000, presumably for those nodes. Sending such reads to another replica is the next thing to try.
3. **A rejection by a server costs packets.** At 7.5 million the servers shed 2.3 million requests a second, so the clients' limits let far too many through. A session has about 20,000 requests a second for 160 nodes, and needs seconds of evidence for each.
4. **Sparse connections share no send.** A request and its response are the floor.

Resident memory peaked at 813 MiB of a budget of 768 MiB, against 831 MiB for 0.4.0. Bids and a viral key were not run again, so the earlier excess of 39% under bids is not shown to be gone.
