# Batching socket I/O

## Internode sends

A profile of `bid-lookup-cached` at 20,000 operations/s per core, with tracked reads, showed 60% of the
samples in the kernel, nearly all in TCP, and 10% in idle polling. No function of `src/replication` or
`src/rpc` had more than 0.5%. The loop sends once per socket and iteration, but an iteration is so short
that a send carries about one message. Each read thus paid for two internode sends and receives.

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

200 us: 19% less CPU per operation for 0.13 ms of median latency. 400 us gains almost nothing more.
The minimum hedge delay rose from 200 to 400 us in the same change, for all rows above.

The gain at saturation was not measured and is probably smaller, because long iterations batch by
themselves. Hedges rise to about 4% of reads; they are checks that share a send.

## Client sockets

With internode batching alone, a core at 40,000 operations/s made 34,000 sends and 42,000 receives a
second, and 55% of its samples were in the kernel. A send cost 9 us and a receive 3 us. Another 5.6% went
to `tcp_cleanup_rbuf`: Linux sends an empty acknowledgement when a process reads two small segments
without having sent anything in between.

- **A second ring for client sockets, entered once per interval,** was rejected on paper. It delays an
  idle connection too.
- **One interval for all sockets** was rejected on paper. A read crosses the internode sockets twice, so
  those need a shorter interval than the eight client sockets.
- **A per-socket interval, with single-shot receives.** The receive is submitted right after the send,
  which has just acknowledged the waiting input. Chosen, and the internode hold moved into the same code.

Socket batching by itself, 4 s runs while other CPUs were compiling:

| Operations/s per core | CPU per operation before, after | Sends/s before, after | Receives/s before, after |
|---|---|---|---|
| 40,000 | 24.1, 21.3 us | 31,200, 20,800 | 40,800, 21,600 |
| 50,000 | 19.5, 18.1 us | 23,100, 19,700 | 36,300, 19,900 |

That is less than expected, because a saturated loop batches by itself. One client send in five is still
accompanied by an empty acknowledgement.

The interval, together with [read batching](read-batching.md), on a quiet machine. Cells are read p99 in
ms and CPU per operation in us, from one 4 s run:

| Client, internode interval in us | 40,000 per core | 60,000 | 80,000 | 100,000 |
|---|---|---|---|---|
| Before both changes: 0, 200 | 1.34, 22.7 | 168, 16.6 | | |
| 300, 200 | 1.11, 19.9 | 2.10, 15.4 | 21, 11.9 | |
| **500, 200** | 1.51, 19.2 | 1.93, 14.0 | 3.15, 11.0 | 115, 9.6 |
| 700, 200 | 1.54, 18.2 | 2.03, 13.3 | 71, 10.8 | |
| 500, 100 | 1.21, 19.4 | 2.16, 15.1 | 44, 11.7 | |
| 500, 200, and the client library does not batch | 1.41, 18.5 | 2.16, 14.2 | 23, 11.3 | |

A read waits up to one interval to be received and one more to be sent. About 1% need a second exchange
and missed the next send, so a read that has taken 1.5 intervals now ends the interval. That was not timed
by itself. At the same time batching was set to start at 30% load instead of 20%.

## What remains

With 128 connections per core each send carries one response, and an operation costs about 20 us, 56% of
it in the kernel. Under overload the empty acknowledgements return (10% of the samples), because responses
then take longer than the interval. Multishot receives for sparse connections would save about 2%, and
were not built.
