# Pacing merges by the flush rate

## Problem

The [disk scheduler](disk-scheduler.md) gives a class an allowance between the device's budget and a fixed depth, by its backlog. On the test
machine, 0.4 to 2% of the foreground requests of a healthy cluster are late, whether compaction writes 20 or 100 MB/s. The target is 0.5%, so the budget
stays near its floor, and the backlog alone sets the rate. Two of its curves were wrong for that:

- **Standby merges** had an urgency of at most 0.25, so that the runs of a bulk load would not delay the first lookups. At the floor that is less than the
  writes require. With `bid-lookup` at 42,000 operations/s per core, the upper runs grew from 680 to 915 MB per core in 100 s.
- **Tier merges** had an urgency that rose from 0 at 16 runs to 1 at 27. Three tiers of up to 8 runs pass through that range all the time, so the merges
  alternated between the floor and full speed. `ingest` at 80,000 per core passed for 50 s, and then shed 2 to 7% of the writes with the cores 80% busy on average.

## Options

| Option | Verdict |
|---|---|
| A higher urgency for a given size of the upper runs | Not built: after a bulk load that size is at its maximum, just when the cache is cold |
| Exclude the core's own delays from the disk's latency | Not built. It may lift the budget, but a device with a long tail would still starve the merges |
| A byte rate: the flush rate times the write amplification | Not built: a second mechanism beside the backlog, which cannot yield to lookups |
| A debt: each flush adds the bytes that it requires of the merges that are still due, each step subtracts its input, and the urgency is the debt over 8 steps | Chosen. It is an integral controller, so it needs no estimate of the device. It expires when flushes stop |

## Simulated results

`MergePacingTest`: a disk with a latency of up to 8 ms, so that the budget is at its floor. The runs are deterministic.

| | Before | With the debt |
|---|---|---|
| Upper runs over the base run, after overwriting 1.25 times the data | 0.37 | 0.14 |
| Reads for a standby key | 2.82 | 2.37 |
| Bytes that compaction wrote for each flushed byte | 2.7 | 3.6 |
| Tiers only: peak over mean of the bytes written in four flushes | 2.41 | 1.52 |
| Tiers only: most runs | 21 | 27 |

The standby merges write more than before, because they now do the work that they had skipped.
