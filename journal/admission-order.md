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

## What it does not solve

Above capacity the socket queues still grow, and they are FIFO, so all requests become late. Nothing
sheds by queueing delay yet.
