# New requests are read last

## Problem

The first search for the highest rate showed a cliff. On `bid-lookup-cached` the cluster passed
100,000 operations/s, and at 119,000 it served fewer than at 100,000: 85 us of CPU per operation
instead of 53, with `commit log queue is full`. (All figures here are from a machine that was also
compiling, so they are about half of its quiet speed.)

## Causes

1. A read that found the hedge budget empty retried every millisecond. With tens of thousands of queued
   reads, these timers took 18% of the CPU. The interval now doubles. By itself that was not enough:
   130,000 operations/s still collapsed, with 11% in timers.
2. The foreground queue was one FIFO. Eight client connections each got a slice of 80 us per round,
   against one for the log writer and two for the peers' connections. Each admitted request lengthened
   the round further. The log fell from about 1,800 syncs a second to 15. Replicas then lagged, 20% of
   reads had a digest mismatch, and read repair added more writes.

## Decision

A connection awaits `wait_for_admission_turn()` before each frame. Those tasks run only when no other
foreground task is ready, or once every 500 us. Excess requests stay in the socket buffers, where they
cost nothing.

| `bid-lookup-cached`, 6 s, classic reads | Offered | Errors | Read p50 | Log syncs/s | Mismatches/s per core |
|---|---|---|---|---|---|
| One FIFO | 130,000 | 229,911 | 705 ms | 15 | 3,758 |
| New requests last | 170,000 | 0 | 0.74 ms | 994 | 41 |

These are single runs. A fixed limit on requests in flight was rejected without a trial: the right number
depends on disk and network latency, and requests that wait for a frozen peer would occupy it.

## Shedding by queueing delay

Above capacity the socket queues still grew, so all requests became late. A delay threshold alone would give
errors to a bulk load with bounded concurrency, and to any client after a pause. Shedding therefore starts only
with 2,048 queued requests and 50 ms of delay, and then holds the queue at 2 ms. At three times capacity for
60 s, 208,000 operations/s succeeded against a closed-loop peak of 211,000. Their p99 was 15 ms, so they are
useful only to clients with a longer budget than a bid's. A lower target was not tried.

## A wrong turn: abandoning writes to a silent replica

Thousands of writes to a cut-off replica failed in one task of 2 to 5 ms. Leaving them to catch-up after 100 ms
of silence also applied to a replica that merely stalls under a bulk load, and removes its back-pressure. After
a full-size load with that rule, half of all reads were late and a restart refused reads for over 20 s. That the
rule caused this is an inference: the load was not repeated. It now applies only to a replica that is down.

## Shed requests were decoded

Throughput under overload had fallen to 77% of the peak. A profile gave 8% of the CPU to decoding, statement lookup and hashing of
requests that were then shed: any standing queue made the core look for a hot key in each frame. It now does so only within
10 ms of a rate-limit error. On 3 x 1 cores and tmpfs, 276,000 operations/s succeeded in one run, against 224,000 and 239,000. The
peaks measured before those runs were 259,000, 293,000 and 271,000, so the first run was also offered less.

The heap grows by about 100 MiB on a node of 512 MiB, with 1,750 requests waiting for the disk and full socket buffers, and then stays
level. A request is charged about 10 KiB. A higher charge was rejected without a trial: a small core would then stop admitting
cached reads during a disk stall of a few milliseconds.
