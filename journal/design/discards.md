# Freed disk blocks stall lookups

## Problem

`bid-lookup` on the fleet passed a rate in short runs that it missed in long ones, and had late reads for half a minute after a load.
A sampler read the device's counters every 0.3 ms, and recorded what completed at the end of each interval of over 2 ms without a completed read.
On a host without steal time, most such stalls ended with a discard. The test machine's ext4 is mounted with `discard` and has no journal, so
a truncation discards its blocks at once, and the virtual disk serves nothing else meanwhile.

One process truncated a file at 64 MB/s, beside a reader with one request in flight:

| Step | 128 KiB | 512 KiB | 1 MiB | 4 MiB | 16 MiB |
|---|---|---|---|---|---|
| Median truncation, ms | 0.20 | 0.32, 0.34 | 0.45 | 1.1, 1.3 | 4.0 |
| Slowest read, ms | 0.4 | 0.6, 2.2 | 1.0 | 3.1, 1.4 | 4.7 |
| Total for 96 MiB, ms | 152 | 60, 70 | 44 | 29, 29 | 22 |

Under load, a step of 4 MiB took 2 to 6 ms. The fleet freed about 30 MB/s at 28,000 operations/s per core, although its data only grew. A log of the truncations showed why:

- **A flush allocated its memtable's memory size**, two to three times its output. The file was truncated, and was then too small to be recycled by a later flush.
- **The pool of free files held 1/32 of the data.** At four times memory, the upper runs that a pass of the rolling merge frees are more than that.
  They were discarded, and the next flushes allocated the same space again.

## Decision

- A flush estimates its size from the ratio of the previous ones.
- The pool also keeps twice the resident budget, up to an eighth of the data. From 18 times memory, that is less than it kept before.
- SSTable files shrink in steps of 512 KiB, also in the writer, which had freed up to a whole file at once.

| Option | Verdict |
|---|---|
| Never free a file | The bound for the gain: 0.12% late, against 0.20% for the first two changes. It took 16% more space after a load |
| Recycle no file that is over an eighth too large | No gain: on 3 nodes, the writers freed 0.4 instead of 0.3 MB/s |
| Steps of 128 KiB | Not built: five times the device's time of 4 MiB, for no lookup that 512 KiB makes late |
| Truncate log segments in steps | Not built: they are recycled in a steady state, and removed only after a replay or a load |

## Measurements

12 nodes x 1 core of 256 MiB with 1.1 million users, on a quiet machine. One process switched between the variants, in this order, so the data and the disk reads grow downwards.
*Volume* is the first two changes. A stall is over 2 ms, and counted if a discard ended it.

| Rate per core | Variant | Seconds | Freed MB/s | Stalled ms/s | Disk reads/s | Late reads, % |
|---|---|---|---|---|---|---|
| 4,000, 17 s after the load | Volume and steps | 4 | 98 | 11 | 14,000 | 0.06 |
| | Volume | 4 | 96 | 38 | 13,000 | 0.61 |
| 28,000 | Volume, while the load's files are freed | 25 | 21 | 2.3 | 42,000 | 0.37 |
| | Volume and steps | 30 | 3 | 0.4 | 44,000 | 0.19 |
| | Volume | 30 | 3 | 0.9 | 48,000 | 0.20 |
| | Nothing is freed | 25 | 0 | 0.5 | 50,000 | 0.12 |
| | Before | 15, 35 | 31, 28 | 0, 6.7 | 52,000, 54,000 | 0.11, 0.49 |
| | Steps | 30 | 21 | 4.2 | 57,000 | 1.02 |
| | Volume | 30 | 6 | 1.1 | 59,000 | 0.60 |
| 31,000 | Volume | 20 | 2 | 2.2 | 67,000 | 1.4 |
| | Nothing is freed | 20 | 0 | 0 | 71,000 | 2.9 |

In the simulator, `MergePacingTest` frees 0.05 bytes for each flushed byte instead of 0.74, and its files take 1.09 times the data instead of 1.06.

## What remains

**Discards were the smaller cause of the decay.** The appends enlarge the partitions, so in these five minutes the hit rate fell from 75 to 69%, and the device's reads rose
from 470 to 920 MB/s. The last row has no discard and fails, with a mean disk latency of 0.58 ms instead of 0.19. A run at a higher rate also ends with more data.
On a host with 3 to 4% of steal time, a cache flush of the device took 1 ms instead of 0.2, and 50 to 78% of the reads were late at 28,000.

The small steps double the device's time for a freed byte. A device whose discards have a fixed cost would lose more; none was measured.
