# Soak

## Problem

No test ran for more than minutes, so a slow leak, or garbage that compaction never removes, would go unnoticed.
`docs/internals/testing.md` describes the scenario.

## Design

- **Every write is removed within the run.** With the benchmark's TTL of 30 days the data must grow for the whole
  hour, and growth would prove nothing.
- **Equal fault cycles are compared, not a slope.** A rebuild adds up to 15% of disk use and half as many descriptors
  again for a minute, which would dominate a regression. The median of a cycle ignores it.
- **The heap is checked besides resident memory**, which is allocated at start and hides a leak until the arena is full.
- The limits were fixed before the first run. They miss a leak below 3% of the heap, about 10 MiB, in 20 minutes.
  Deletes also remove loaded rows, about 2% of the data in each cycle, which hides as much disk growth.

## Runs

Each used one 8-core virtual machine: 3 nodes x 2 cores of 256M, 550,000 users, 24,000 operations/s.
Figures are the medians of the three cycles; sizes are those of node 1.

| Commit | Minutes | Heap, MiB | Disk, MiB | Descriptors | Read p99, ms | Late reads | Result |
|---|---:|---|---|---|---|---:|---|
| `722b9dc` | 30 | 367, 368, 370 | 3248, 3234, 3218 | 276, 282, 280 | 1.13, 1.72, 4.49 | 4.07% | Failed: p99, and 32 logged wrong answers |
| `8705606`, no purging | 30 | 349, 351, 352 | 3330, 3512, 3735 | 296, 310, 324 | 1.70, 0.82, 0.87 | 1.87% | Failed on disk use, as intended: 5.05% to 6.3% |
| `8705606` | 60 | 351, 352, 351 | 3281, 3223, 3173 | 290, 286, 281 | 1.34, 1.07, 0.63 | 1.04% | Passed |
| `d9042eb` | 60 | 350, 351, 351 | 3284, 3225, 3175 | 288, 285, 281 | 1.70, 2.28, 2.69 | 2.27% | Passed |
| `44ab2ef` | 60 | 351, 351, 353 | 3285, 3218, 3185 | 288, 287, 284 | 1.58, 1.66, 1.83 | 2.35% | Level; failed the comparison with 90 differences |
| `8a44c9e` | 20 | 350, 353, 351 | 3322, 3334, 3278 | 291, 291, 287 | 1.48, 2.51, 1.77 | 2.88% | Level; failed the comparison with 28 differences |
| `043e7ff` | 30 | 354, 353, 352 | 3320, 3291, 3248 | 291, 292, 288 | 10.42, 3.69, 3.36 | 9.05% | Passed; the high p99 was not profiled |
| `5c9dce0` | 60 | 349, 349, 350 | 3297, 3304, 3289 | 298, 299, 300 | 1.42, 0.97, 1.17 | 1.62% | Passed |
| `5c9dce0` | 60 | 348, 349, 350 | 3303, 3299, 3274 | 300, 298, 297 | 1.05, 0.97, 1.20 | 1.31% | Passed |
| `5fa3334` | 45 | 349, 349, 349 | 3303, 3306, 3292 | 305, 300, 300 | 1.33, 1.21, 0.75 | 0.89% | Passed |

The two hours at `5c9dce0` ran at the same time, on data that an earlier commit had loaded. A rehearsal of 6 minutes
failed four growth limits; its faults were only 20 s apart. No soak ran after `5fa3334`. All five runs with the
corrected `compare-replicas` found no difference.

Read p99 rose within its limit in the last cycle of four of the five hours. At `d9042eb` it followed the host's interruptions
(898, 1,537 and 1,704 per cycle), while disk reads rose by 4%. A slow real growth is not excluded.

## The failed comparisons

Automatic purge rounds continue during the final comparison, and each replica omits what lies below its own horizon
when it reads. After a restart with `repair_interval_s: 0`, the data of the `8a44c9e` run had no difference. With rounds
enabled again, three comparisons of that same data, with no write on any node, reported 0, 0 and 77. So the command
reports false differences. That the failed runs had only such differences is likely but unproven: they did not keep the
list, and a concurrent repair could have removed real ones.

The fix: if a chunk differs, the initiator fetches the peers' purge states with an existing verb, and purges all copies
of the chunk at the greatest horizon. Sending one horizon with the request would not do, since a peer may already have
compacted beyond it. Nor would repeating the chunk: a round that fails in its last step leaves unequal horizons until the next.

## What the first run found

1. **Expired rows returned 60 s after each pause.** The run declared its writes idempotent, so the client hedged them,
   and the copy at the paused node restarted the TTL. A write with a TTL is not idempotent; the soak no longer
   claims that, with unchanged checks, and a second model reviewed the change.
2. **Hot partitions were never purged**: one had 379 KB on disk for 5 KB of live rows. The benchmark gave all writes a
   timestamp near its start time, so each newer memtable held an older timestamp, which correctly blocks a purge. It now uses the clock.
3. **A wrong guess:** that this garbage caused the growth of p99. The run without any purging has more of it and no such growth.
   The host is the likelier cause: the cores of node 1 were interrupted 458, 874 and 4,859 times in the three cycles.
   On shared machines the p99 check can thus fail, or pass, for reasons outside the server.

## The two hours at `5c9dce0`

Two runs at commit `5c9dce0` passed, each on a shared 8-core AMD EPYC virtual machine. The medians of sizes are those of node 1.

| Quantity | Medians of the three cycles | In the second run | Maximum | Growth limit |
|---|---|---|---:|---:|
| Resident memory, MiB | 529, 529, 529 | 529, 529, 529 | 529 | 3% |
| Heap, MiB | 349, 349, 350 | 348, 349, 350 | 365 | 3% |
| Disk, MiB | 3,297, 3,304, 3,289 | 3,303, 3,299, 3,274 | 3,438 | 5% |
| File descriptors | 298, 299, 300 | 300, 298, 297 | 407 | 10% |
| Read p99 of a minute's median second, ms | 1.42, 0.97, 1.17 | 1.05, 0.97, 1.20 | 7.9 | 25% |
| The same for writes, ms | 6.0, 5.9, 5.8 | 5.8, 5.9, 6.0 | 12.3 | 25% |

Each run had 86.4 million operations, no wrong answer and identical replicas. In the first, which is plotted, 26 reads
and 1,340 writes failed, and 1.62% of the reads took over 2 ms. In the second, 1,030 writes failed, and 1.31% of the reads
were that late. Read p99 grew by 21% and 24% in the last cycle, which is close to its limit.

![Memory, disk use, descriptors and p99 during the soak](soak.svg)
