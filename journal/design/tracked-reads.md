# Tracked reads

## Problem

A classic QUORUM read reads storage on two replicas and keeps each hot row in all three caches. With
data four times memory that was about 0.9 disk reads per lookup, on a disk that all nodes share.

## Options

- **Return the pending mutations**, as first designed. That needs copies of them in memory by partition,
  an overflow mode, and a merge on the coordinator. Not built.
- **Answer only "nothing is pending"**, and otherwise fall back to a classic read in the same exchange.
  Catch-up already has a cursor per peer, so the only new state is the last write's sequence in 16,384
  hash slots (64 KiB). It cannot overflow: a lagging cursor just makes more reads classic. Chosen.

For stock drivers, a coordinator that misses its cache checks locally and asks the key's preferred
replica for the data. That is still one exchange, and the caches stay separate.

## Results

3 nodes x 2 cores of 128 MiB, 275,000 users (`bid-lookup` at 1/8 scale), 48,000 operations/s, 5 s after
7 s of warm-up, in this order, with a restart between runs, while other CPUs were compiling. The tails
are noisy; the disk reads are not.

| Routing | Reads | Disk reads per lookup | CPU per operation | Read p50 | Read p99 |
|---|---|---|---|---|---|
| widecore client | classic | 0.89 | 74 us | 0.38 ms | 60 ms |
| widecore client | tracked | 0.34 | 67 us | 0.29 ms | 0.85 ms |
| stock | classic | 0.98 | 79 us | 0.41 ms | 3.7 ms |
| stock | tracked | 0.38 | 72 us | 0.33 ms | 7.6 ms |
| widecore client | classic | 0.91 | 87 us | 0.43 ms | 36 ms |
| widecore client | tracked | 0.36 | 68 us | 0.29 ms | 1.3 ms |

1 to 2% of reads fall back to classic. On cached data there was **no measurable gain** (42.9 us per
operation classic, 44.3 tracked, one run each at 120,000 operations/s). The guess that the second storage
read mattered there was wrong: both protocols make the same exchange, and the kernel dominates. See
`socket-batching.md`.

## Planted violations

Each of the first five rules in `docs/internals/replication.md` was removed in turn. Each violation fails a directed
simulated-cluster test in `tracked_read_test.cc`. The whole-cluster simulation catches rules 1, 2 and 5
only with the biased schedules that `simulation.md` describes. The first directed test of
rule 2 passed with the bug, because catch-up delivered the write first; it now postpones the replay.

## One rule for three forms

A tracked read has three forms on the wire: a batched check, a single check that becomes a classic read in the same exchange,
and a remote data replica. Each had its own copy of the rules, as had each handler, and the copies differed: only the batch
asked again after the answer whether the checkers had the last write. All now call `TrackedReadRule`, with that stricter test.

Dropping the single check, so that cache misses join batches too, was considered and not built. A read whose bit is clear would
then always read a second replica's disk, and while a replica catches up that is a large share of the reads. The planted bugs stay in
the callers, because one planted in the rule is caught as soon as any one form is exercised.

## Rows from repair

They break the invariant that all stored data is pending or delivered. Marking the pair for repair would
never end under load, since each repair finds writes in flight. Replaying them from the log would race
with the purge fence that follows a repair. So a serving replica sends them on at once as its own writes.
A recovering replica, which receives whole ranges, requests a repair instead and is classic until then.
