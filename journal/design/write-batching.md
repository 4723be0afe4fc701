# Batching writes, and other costs above the storage engine

## Problem

The server, CQL and replication layers took 6 to 7 us of an operation of `bid-lookup`. No source line had more than 0.1 us. A profile with call
graphs (3 nodes x 1 core, 10,000 operations/s and 128 connections per core, on a machine that was compiling) gave these costs, without storage and the kernel:

| Path | Per operation, us | Per execution, us |
|---|---|---|
| Decoding, admission, binding and planning, and later the response | 2.8 | 2.8 |
| Coordinating a write | 1.9 | 11 |
| The round of a cache miss, with its own check | 1.4 | 5 |
| Receiving a replica write | 0.55 | 1.6 |
| Encoding rows | 0.6 | 0.8 |

The rarer a path is, the more it costs each time. The samples covered 270 KB of machine code, and the first-level instruction cache holds 32 KB. Every sixth
request is a write, so each write loaded its code again. The machine has no hardware counters, so this explanation was not confirmed directly.

**The roofline.** A saturated core needs 6 to 8 us for a whole cached operation, kernel included, so these layers need roughly 3 us with warm caches. At most about 3.5 us of 40 can be gained here.

## Changes

1. **Writes start in batches.** A write may take 10 ms, and waits for an internode send and a log sync anyway. The interval is 1 ms at full load and 0 on an idle core, and 16 writes start at once.
2. **A read that joins an open check batch uses its plan.** It compares three node ids instead of planning.
3. **A miss shares the check batch of the hits.** It needs no round, no message of its own, and one coroutine above the replica instead of four. The price is a second exchange if its bit is clear,
   and a second caller of the rule for slow disks.
4. **Smaller changes:** no enumeration for a single clustering prefix, no second hash of a statement id, and a row loop that keeps its output position in a register.

## Results

Two clusters of 6 x 1 cores ran side by side on a quiet machine, at 20,000 operations/s per core. Figures are microseconds of CPU per operation. The noise of one pair is about 0.8 us.

| Change | Total | In the process | Latency |
|---|---|---|---|
| None; three runs | 39.4, 41.5, 41.3 | 15.2, 17.3, 15.8 | |
| **1 to 3 together** | 38.4, 39.9, 39.7 | 14.1, 14.4, 15.5 | Read p99 equal, write p99 +0.4 ms |
| Only 1; one pair | -1.3 | -0.5 | |
| Only 2; one pair | -1.9 | -0.2 | |
| Only 3; one pair | +1.2 | +0.6 | |
| 1 with 2 ms instead of 1 ms; one pair | -0.4 | -1.6 | Write p99 +0.8 ms |

The single pairs are within or near the noise. Change 3 was therefore repeated on a busy machine, with two clusters on the same CPUs, as the samples of these layers divided by those of the kernel.
It gave 0.95, 0.97, 0.86, 0.87 and 0.85 times the base. That machine was overloaded, and both versions had errors in most of those runs. Change 4 was not timed by itself.

## A pause that looked like a slow disk

Change 3 made `DiskOverloadTest.ShortStallsAddFewDiskReads` fail with stock routing. The guess that it had caused the failure was wrong: without it, four of five seeds failed too, with 413 to 2,536 failed reads.
After a pause of 5 ms, a core took the latency of its disk reads in flight for a slow disk, and moved its misses to cold caches. Neither more hedge budget nor a longer wait before a
peer counts as slow changed anything. A disk is now avoided only once it has been suspect for 5 ms. Four seeds of four then had no failed read, and 7 to 10% late ones instead of 11 to 15%.
Waiting 10 or 20 ms gave the same figures. A disk that really is slow is avoided up to 5 ms later than before.

## What did not help

- **Code layout.** Splitting functions into hot and cold parts at link time puts the hot code into 470 KB. It gave -0.6 and -0.4 us in total, but +0.3 and +1.1 us in the process. With the code also copied to huge
  pages it gave -1.0 and +0.7 us. The busy machine showed 2 to 7% less time in the process in five pairs of five, which the quiet one did not confirm. The copy also hides all symbols from `perf`. Neither was adopted.
- **Absolute CPU times on a busy machine.** One binary took from 14 to 22 us in the process. Only ratios within one run repeat.

## Fewer internode messages: not built

A core has four peers. In each interval it sends checks to two and answers two, and writes and their acknowledgements leave with those sends. That makes about 0.5 sends per operation
at 16,000 operations/s, and 0.62 were measured. So only a longer interval or fewer links can save much. Calculated:

| Option | Result |
|---|---|
| Two replicas check each other, and each answer carries the other's checks | 5 sends instead of 6 for a group of three at equal latency, but the writes on the third link lose the sends that they share |
| Each node is preferred in only one of its two groups | 16 links with checks instead of 24 for twelve nodes, but with the links that carry only writes, about 53 sends per interval instead of 48 |
| The third replica acknowledges late | It saves no send, and keeps writes pending for longer, so more reads compare digests |
| Checkers announce their state without being asked | A read cannot know that an announcement is newer than its own start |

## Shorter waits for writes: measured, not adopted

Near the peak, write p99 is close to its limit of 10 ms. `write_batching_interval_us` 500 together with `min_sync_interval_us` 4,000 ran beside the defaults, on six nodes each at 28,000 operations/s per core.

| | Defaults | Shorter waits |
|---|---|---|
| Write p99, ms | 7.1, 9.4, 8.7 | 6.3, 8.7, 8.1 |
| Late reads, % | 0.10, 0.57, 0.43 | 0.33, 0.57, 0.58 |
| CPU per operation, us | 29.9 | 30.1 |

Writes gain 0.7 ms. The defaults stay, because reads were later in two runs of three, and because both clusters shared the disk, which hides the cost of the additional syncs.
