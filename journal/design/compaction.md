# Compaction: one run on disk, the rest in memory

This now applies to the tokens that a core reads. [Read roles](compaction-by-read-role.md) replaced the rates, the deferral
of tiers and the two modes below.

## Problem

All local nodes share a disk of about 120,000 reads/s. Writes are Zipf 0.5 appends, so nearly every
run of any size holds a part of nearly every user: Bloom filters do not help, and each run on disk
costs each cache miss one read. Writes are few and small, so write amplification is affordable.

## Design

The last-write-wins merge does not depend on order, so runs need no levels or ages. One operation
does everything: merge a token span of some runs into the largest of them, and cut that span out of
the others. New runs stay in memory, and a rolling merge sweeps them into the base run in token
order. Its rate is an exponential function of how full the resident budget is, so it settles where
it keeps up, with no estimate of the write rate. Tier merges bound the run count when ingest is faster.

## Measurements

Three nodes of 2 cores, 128 MiB per core and 275,000 users (1/8 of `bid-lookup`), classic reads,
24,000 operations/s. The machine had a load average of 60 to 140, so latencies varied tenfold between
equal runs, and only counters are given. Each row is one run unless it lists several.

| | Rolling | Tiered |
|---|---|---|
| Disk reads per cache miss (10% of lookups are unknown users) | 0.82, 0.83 | 1.80 |
| Bytes per read | 5,400 | 3,500 |
| Compaction output for the 4.5 GB load, until idle | 11.4 GB, 10.2 GB | 8.7 GB |
| Compaction output over flushed bytes, during lookups | 9.5, 7.4 | none within the run |
| `ingest` at 150,000 writes/s for 50 s, 256 MiB per core: output over flushed bytes | 4.4 | 1.1 |
| The same: disk reads per checking read | 1.00 | 7.07 |

Rolling is the default. `tiered_compaction` remains for data that is rarely read. The tiered figure
for lookups is a favourable one: it was taken just after a large merge, and rises as runs accumulate.

With 1,170,000 users (17 times memory, 19 GB) there were 0.86 reads per miss, 34 s after a load of
78 s. That run was too short for a steady state. The rolling rate should settle at about
`flush rate x base size / (1.5 x resident budget)`, which for 15,000 operations/s per core at this
density is an estimated 150 MB/s per core.

## What went wrong

- **Tier merges first, always.** After a load, large tier merges ran for a whole pass, and the rolling
  merge then rewrote their output. Lookups meanwhile paid 2.5 reads. A tier of more than a fifth of
  the table now waits for the rolling merge, unless the run count is near its limit. The same commit
  (10747be) overlapped reads and writes with merging, and the two were not timed apart. The bytes show
  the first change, and the rate shows the second:

  | | Before | After |
  |---|---|---|
  | Data outside the base runs when the load ends | 55% | 36%, 54% |
  | Compaction output after the load | 6.1 GB | 3.3 GB, 3.6 GB |
  | Time until the upper runs are resident | 9 s | 4 s, 6 s |

- **Shares do not help an overloaded core.** A loop iteration runs one background slice of 100 us.
  When lookups began at 60,000 operations/s right after the load, requests queued for 2 s and
  compaction fell to 15 MB/s, so the extra reads that caused the overload remained. Shares now rise to
  their maximum while reads pay for a backlog, which helps only below saturation, and was not measured
  by itself. Let `widecore_compaction_backlog_ratio` fall below 1 before sending peak traffic.
- **Resident chunks of 128 KiB.** With 4 KiB alignment mimalloc gave each 192 KiB, 50% more than the
  budget counted. Chunks of 124 KiB occupy 128 KiB.
- **Backlog in live bytes.** Memory is released by chunk, so with a small budget memory ran out while
  the backlog looked low, and lookups took up to 1.10 reads. The larger of the two now counts.

## Purging

The usual rule, "purge only if no other run or memtable has the key", never purges a user who is
written continually, and those users hold most expired rows. The rule here compares timestamps
instead. It needs each file's least timestamp, so the writer parses every row: 4.5% of a node's CPU
time during a load, before equal expiry times were added together.

A cached large partition keeps rows that its partition tombstone covers. A read that took its header
from the purged SSTables and its blocks from the cache would have resurrected them, so a read drops a
cache entry whose tombstone differs from its own.

## Writes without reads

The rolling merge rewrites the base run for each 1.4 resident budgets. Under `ingest` at 26 MB/s per core
that is about 170 MB/s at 1.6 GB, and it grows with the data, so no steady state exists. While writes dominate,
the upper runs may now be most of the data, which makes the tree tiered until reads begin. At 70,000
writes/s per core and 1.6 GB, compaction wrote 1.8 times the flushed bytes with 9% of the core.

The first threshold, one disk read for 64 KiB of flushes, was crossed by the benchmark's few checking
reads. A read costs 25 us, and a flushed KiB that is rewritten five more times 3 us, so 8 KiB is near the
break-even point.

## Starvation had three causes

- A background class got one slice for each loop iteration, however long that was. The slice now grows to
  a third of the iteration.
- A task that yielded lost its class's credit and was then charged for the slice as well, which halved a
  large share. The test of the first change found it.
- On a saturated disk, 2 background requests competed with 128 reads. Reads are now limited to 32,
  background depth follows shares, and the base run is read four chunks ahead. With data 17 times memory,
  overloaded at 15,000 operations/s per core, compaction rose from 20 to 42 MB/s per core, and the backlog
  ratio fell from 2.5 and rising to 1.3 and steady (one run each).

At that density and 8,000 operations/s per core, the rolling merge settled at 59 MB/s and 3% of the core,
with a backlog ratio of 0.65. 15,000 would need 110 MB/s. That test machine's shared disk did not sustain
it together with 45,000 reads/s, so the rate is not confirmed.

## A bulk load beside lookups

Writing a 1 GB partition into a second table made 10.9% of the main table's reads late. "Writes dominate" was decided
for the whole core, and the core had lookups, so the new table competed for the resident budget. The rolling merge
cannot cut a partition, and rewrote all of it for every few flushes, at up to 256 MiB/s on three cores of one disk.

A second defect appeared in the disk use: 32 GB for 10 GB of data. Each rewrite left a file of hundreds of megabytes,
which no writer recycled, because each asked for the usual size, and removal was paced at 32 MiB/s. A writer now asks
for the partition's size, and removal frees without pacing as much as is being allocated.

The rule that replaced it compares a table's share of the disk reads with its share of the upper runs. A fixed share of
the reads was rejected on paper: of 50 equal tables each has 2%, and all would stop merging.

Quarter scale, 80,000 operations/s, one run with both changes, while the machine was compiling: 0.71% late reads (0.64%
before the event), 2.2% in the worst second, 1.55% late writes and 16 GB. Compaction still wrote 198 MB/s. The first rule
needed upper runs of an eighth of the budget, which the table did not have just after each rewrite; it now needs a size.
