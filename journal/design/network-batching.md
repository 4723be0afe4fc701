# Batching that follows the network's delay

## Problem

[1,280 cores](../measurements/where-the-time-goes.md) stopped at 18% CPU load because their network limits packets, and the
[batching intervals](socket-batching.md) followed only CPU load. [Runtime](../../docs/internals/runtime.md#batching-on-a-congested-network)
has the resulting rules, and [a packet-limited network](../measurements/packet-limited-network.md) the runs on separate machines.

## Options

| Option | Result |
|---|---|
| One link for each pair of nodes | A prototype gave 3.43 packets per operation instead of 5.31, for 0.6 ms of p99 on any network. It lacks back-pressure and loss detection, and one frozen core stops a node's link |
| A constant minimum interval | On 16 machines, 12 times the full intervals peaked at 450,000 operations/s, that prototype at 398,000, and release 0.4.0 at 230,000. It adds milliseconds on any network |
| An interval from TCP's smoothed round trip | It includes delayed acknowledgements, and so the peer's batching. Rejected on paper |
| An interval from the latency of calls | It includes disks and both sides' batching. Rejected on paper |
| **An interval from timestamps that join existing sends** | Chosen. It adds 18 bytes to a link every 5 ms, and no packet. Each core keeps its own connections, so the fences are unchanged |

A later series on machines was less clear. Before the last change to datagrams below, the chosen design served 200,000, 187,000,
184,000 and 175,000 of 200,000, 320,000, 450,000 and 700,000 offered operations/s. The prototype served 200,000, 216,000, 117,000 and
83,000, and release 0.4.0 served 122,000, 80,000, 32,000 and 25,000. Each is one run, with 20% of steal time.

## Results

The simulator runs `PacketLimitTest` on three nodes of one core, at 2,344 operations/s each, with a tenth of writes. The packets are
those that the nodes send, of which 1.0 per operation are responses. It has no TCP acknowledgements. Each row is one seed.

| Network | Packets per operation | Read p50 and p99, ms |
|---|---|---|
| No limit, also from 2 s after a limit | 3.4; no send is paced | 0.17, 0.23 |
| A sudden limit of 1.7, in its first 2 s | 1.49 | 12, 309; none fails |
| That limit, afterwards | 1.43 | 6.4, 12 |
| A limit of 0.9, with 780 requests/s on each connection | 0.74 | 9.7, 21 |

Real processes ran only the first version, on 3 nodes x 8 cores at that rate, beside compilers that overloaded the machine. A `tbf`
queue on loopback limited the sends. Each row is one run, so **the target of 3.5 packets is not shown on real processes.**

| Client; limit of sends per operation | Packets before | Packets after | Read p50 before and after, ms |
|---|---|---|---|
| C++; none | 4.66 | 4.29 | 2.6, 4.2 |
| C++; 3.5 | 4.11 | 3.87 | 22, 7.5 |
| C++; 2.8 | 3.53, with errors | 3.64, with errors | 289, 315 |
| Stock routing; none | 5.48 | 5.27 | 3.2, 3.4 |
| Stock routing; 4.0 | 4.94 | 4.54 | 16, 7.2 |

The rows without a limit show a cost: **cores that keep losing their CPU look like a queue,** and had an interval of 1.5 ms. The kernel's
receive timestamps would tell the two apart, but need `recvmsg`. That was not built. No run on an idle machine has timed the change;
the simulated tests of distance, pauses, slow disks and CPU overload pace no send.

## Wrong guesses

- **One timestamp in flight is enough.** It makes a pause count once. But at twice the capacity each round trip is several times the
  previous one, so five samples took over a second, and 8,045 of 14,007 requests failed. "Let the timing frames of a link overlap" fails none.
- **A longer route may count as a queue for some minutes.** `BulkLoadTest` adds 4 ms to each round trip. Reads then took up to 14 ms,
  and a closed loop wrote 2,637 rows/s. With the interval bounded by the spread of the samples, it writes 25,980.
- **Check batches should wait for the interval.** They would wait for a congested preferred replica, and then ask another one. The
  checks now close as before and share the send, which costs some bytes and no packet.
- **TCP is the safe path under congestion.** After 20 ms without a response the client left datagrams, and bare acknowledgements rose from
  0.21 to 0.89 per operation. On machines that made the system bistable: 6.5 segments per operation at 200,000/s, and 11.2 at 320,000/s.
  A timeout of up to 200 ms was not enough. Now only losses and refusals end the datagrams.

The new schedule also exposed two flaws of the [client's limit](client-limit.md). A latency that converged to its target from above
counted as "no effect", and a sparse session could not raise its limit without rejections. Their two tests had failed for 5 and 6 of 24
seeds without any pacing, and then for none. `ClosedLoopIsNotLimited` still failed for 3 of the 24, and the test of writes for 2.

## Not built

- **Lease renewals, watermarks and pings on other sends.** Under the limit they share sends by themselves: each caused at most 0.01 per
  operation. Without a limit, a deferred answer to a renewal would save at most 0.05, and would make a write wait if the lease ended meanwhile.
- **Fewer bare acknowledgements by socket options.** The internode ones fall with the sends, from 0.28 to 0.15 per operation. Those of a
  stock driver, 0.75, come from its kernel, and the C++ client has one for each write.

## What stands in the way

A sparse client connection needs a request and 1.75 packets of response, and shares nothing. With the acknowledgements of writes that is
2.9 packets, before any internode packet, so 2.8 is out of reach. Stock routing needs 3.4, and about 0.4 for the bytes of fetched results.
