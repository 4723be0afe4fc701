# Row cache: what to keep

## Problem

`bid-lookup` made 0.29 disk reads per lookup. At 40,000 operations/s per core that is half of the disk's
operations and a fifth of each core. With Zipf 0.8 the keys at the margin of the cache are read once in
20 s, and those far outside it once in 60 s, so a policy needs a long memory to tell them apart.

## Simulation

A throwaway simulator replayed one core's share: 367,000 users of log-normal size and 12 million reads.
It reproduced the measured 0.29 for S3-FIFO. The figures are disk reads per lookup over the last third.
In *sessions*, 60,000 keys are active at a time, and each is read about ten times and never again, so 0.09
is the least possible. *Shift* reverses the popularity of the keys halfway.

| Policy | 500 MB | 760 MB | Shift, 760 MB | Sessions, 760 MB |
|---|---|---|---|---|
| S3-FIFO (before) | 0.287 | 0.224 | 0.224 | 0.102 |
| Known probabilities, most frequent keys | 0.248 | 0.187 | | |
| Known probabilities, most reads per byte | 0.217 | 0.155 | | |
| TinyLFU, window of 2% | 0.249 | 0.187 | | |
| The same, by reads per byte | 0.228 | 0.165 | 0.210 | **0.579** |
| And an adaptive window, first attempt | 0.239 | 0.177 | 0.222 | 0.104 |
| And slack for the window (chosen) | 0.231 to 0.237 | 0.171 to 0.173 | 0.200 to 0.221 | 0.095 to 0.098 |

The ranges cover counts that saturate at 15 and 31, and epochs of 32 and 48 hits per entry. Counting gains
0.04 and weighting by size another 0.02.

## What went wrong

- **A fixed window** was the best policy for the benchmark, and nearly shipped. On sessions, which is how
  real bid traffic arrives, it is six times worse than S3-FIFO: finished sessions keep their counts.
- **The first adaptive window** lost a fifth of the gain. Its target oscillates, and each time it shrank,
  entries entered the main queue unexamined. It now shrinks by admissions, unless it is 1/16 too large.
- **The first node of a sweep was a victim by default**, so two evictions in a row could remove the hottest
  partition. The simulation's averages hid that, and a unit test did not. A victim is now the worst of four.
- **Trimming large partitions at each pass of the sweep** would drop blocks after 10 s, since this sweep
  is much faster than S3-FIFO's queue. They are trimmed once in an epoch.

Not built: caching only the newest row of each group for marginal keys, which would save an estimated
0.02 and helps one query shape, and a denser row encoding, which would cost every hit.

## In the store

The first cluster runs had 0.31 to 0.45 reads per lookup, not 0.23. Every growth of an entry counted
toward the end of an epoch, splits and loaded blocks included, so epochs were five times too short. Also,
each partition above 8 KiB had blocks and group heads, which take half as much memory again. Now only
writes count, and a partition of up to 32 KiB is split only when it is hot. `store_benchmark` with 20,000
users, 44 MiB and one write for five reads, one run each; the two changes were not measured apart:

| Disk reads per lookup after | 25,000 writes | 50,000 | 100,000 |
|---|---|---|---|
| Before | 0.283 | 0.289 | 0.313 |
| After | 0.258 | 0.260 | 0.275 |

The rest of the cluster's excess is hedging: on a saturated disk there were 16 to 19% more storage reads
than lookups, mostly on replicas with a cold cache.

The cache had only 47% of a core's memory. Smaller memtables and `storage_memory_percent` 82 give it 55%.
With 85 instead of 75, adjacent runs had 0.33 against 0.35 and 0.42 against 0.45 reads per lookup, but
resident memory reached 103 to 106% of the budget.

## Partitions of 1 MB

A grouped miss cached one block for each of 100 groups, 400 KB for an answer of 8 KB, so the entry was
evicted before a hit could build its group heads. The miss now computes the heads and caches only them.
With `--users 400 --features 100 --versions 200` and 64 MiB per core, at saturation, an operation took
577 us of CPU before and 46 us after (one run each, at concurrency 512 and 128, with other changes between).

## Row cache or block cache

Commit 022b965 adds a cache of SSTable extents with the same policy, and 73d153d removes it. Large
partitions stayed in the row cache. `bid-lookup` at quarter scale and 210,000 operations/s, runs of 8 s
after 7 s of warm-up, in this order, with other runs between them; the data grew throughout:

| Cache | Disk reads per lookup | CPU per operation, us | Late reads, % |
|---|---|---|---|
| Rows | 0.33 | 25.2 | 25 |
| Blocks | 0.37 | 27.3 | 57 |
| Rows | 0.42 | 26.9 | 53 |
| Blocks | 0.38 | 26.6 | 44 |

That is no clear result, and it exposed the short epochs above, which only the row cache had. The runs were
also too short for the block cache's main cost: at this rate the rolling merge rewrites all blocks in
about two minutes, and a marginal key is read six times in that period. Each block hit also pays the
8 us of user time of a miss, against 1.5 us for a row hit, which rules out the target for cached data.

## Compressing cold partitions

A row with 72 bytes of value takes 118 in the cache. A denser encoding was rejected above because every hit would pay for
it. But most of the cache's bytes serve few hits, so a background task now compresses those with LZ4, and hot
partitions stay as they are. Compressing at insertion was rejected on paper: it costs 6 us, and most entries
never leave the window. Scores ignore the saving, or a new entry would compete against smaller incumbents.

| Without, with | Cached partitions | Disk reads per lookup |
|---|---|---|
| 64 MiB per core, one run each | 6,056, 7,681 | |
| Full scale at 23,000 operations/s per core, in this order, 40 s apart | | 0.238, 0.210 |

Part of the second gain may be the policy still learning. The values are incompressible, so this is the least gain.
It costs 3% of a core at 17,000 operations/s, two thirds of it to compress again after writes. A cache that
is not full does none of this.
