# Batching internode sends

## Problem

A profile of `bid-lookup-cached` at 20,000 operations/s per core, with tracked reads, showed 60% of the
samples in the kernel, nearly all in TCP, and 10% in idle polling. No function of `src/replication` or
`src/rpc` had more than 0.5%. The loop sends once per socket and iteration, but an iteration is so short
that a send carries about one message. Each read thus paid for two internode sends and receives.

## Options

- **Hold only requests** was rejected on paper. Each response would take the held requests along, and
  the answer to those would do the same, so the connection would still send once per round trip.
- **A minimum interval between sends, for all frames.** The first frame after a pause leaves at once.
  The interval is proportional to the core's load, so that a lightly loaded core adds almost nothing.

3 nodes x 2 cores, 40,000 users, 150,000 operations/s, 5 s per run, in this order, while other CPUs
were compiling. CPU is the server's busy time per operation.

| `internode_send_interval_us` | CPU | Read p50 | Read p99 | Hedges on one node |
|---|---|---|---|---|
| 0 | 35.8 us | 0.19 ms | 0.54 ms | 4,012 |
| 200 | 28.4 us | 0.32 ms | 0.64 ms | 14,525 |
| 400 | 27.8 us | 0.52 ms | 0.98 ms | 17,435 |
| 0 | 36.8 us | 0.20 ms | 0.92 ms | 5,858 |
| 200 | 30.3 us | 0.34 ms | 0.72 ms | 15,657 |
| 100 | 32.6 us | 0.23 ms | 0.56 ms | 6,066 |

## Decision

200 us: 19% less CPU per operation for 0.13 ms of median latency. 400 us gains almost nothing more.
The minimum hedge delay rose from 200 to 400 us in the same change, for all rows above.

The gain at saturation was not measured and is probably smaller, because long iterations batch by
themselves. Hedges rise to about 4% of reads; they are checks that share a send.
