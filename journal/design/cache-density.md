# More partitions in the same row cache

## Problem

The shared disk limits `bid-lookup`, so each miss counts. Misses also rise during a run: the busiest users get the most appends, and they are the cached ones.
A core that read a third of its 275,000 users had 31,900 of them cached after the load, and 25,800 two minutes later. LZ4 compression was also the
largest function of the process, with 1.2 to 1.5 us per operation.

## Method

A throwaway program drove the real `RowCache` with one core's share of the workload: 91,700 users with incompressible values, 136 MB including unused pages, and
5 million lookups with a write for every five. That equals five minutes at 40,000 operations/s in the fleet shape. It reproduced the cluster's 0.24 to 0.26 disk reads per lookup.
Counts vary by under 0.002 between seeds. Times are from a busy machine, and vary by about a tenth.

At its end, 2,000 split partitions with blocks and group heads took 28% of the cache, and the rounding to size classes 7%.

## Results

Misses per lookup in the first and the last quarter of the run, and the cache's CPU time per operation in the last. Each change after the second row was added to that row alone.

| Change | First | Last | us |
|---|---|---|---|
| Before | 0.236 | 0.297 | 2.7 |
| **Writes stay beside the compressed bytes**, up to a quarter of the size | 0.233 | 0.297 | 2.3 |
| The same up to an eighth | 0.233 | 0.297 | 2.4 |
| **8 size classes per doubling** instead of 4 | 0.229 | 0.292 | 2.4 |
| 16 size classes | 0.232 | 0.295 | 2.5 |
| **Splitting from 100 reads** instead of 15 | 0.228 | 0.280 | 2.3 |
| That, and **decompression from 30 reads** instead of 15 | 0.224 | 0.273 | 2.4 |
| **Epochs three times as long**, with thresholds to match | 0.221 | 0.287 | 1.9 |
| **A victim is the worst of 12** instead of 4 | 0.228 | 0.295 | 2.3 |
| No allowance for the size of a miss in the score | 0.231 | 0.298 | 2.3 |
| A quarter of the window's slack | 0.233 | 0.297 | 2.5 |
| **Chosen**: the bold ones, with epochs twice as long, 8 samples, and thresholds of 63 and 127 | 0.212 | 0.267 | 2.1 |
| The same with Zipf 0.99, against 0.113, 0.140 and 2.5 us | 0.102 | 0.123 | 1.5 |

So misses fall by 10 to 12%, and the cache costs 0.6 us less. A tenth more memory would save another 8%.

**The cost** is slower adaptation. When the popularity of all keys is reversed, the next quarter has 0.337 misses instead of 0.296, and the one after it 0.256 instead of 0.244.
Hits also cost 0.3 us more per operation, because more of them decompress.

## Keeping only the newest rows

Three fifths of the reads need only the newest row of each feature, which is 40% of a partition after the load and 25% after five minutes of appends. A calculation with known
probabilities promised 7% fewer misses at first and 23% at the end, if the cache kept those rows for more users and whole partitions for fewer.

An evicted partition is now demoted to its group heads if they beat the recent victims. The heads are weighted by the table's share of grouped reads, and a whole partition by the share of
the other reads over the share of the other bytes. Both shares are measured, so a table without grouped reads behaves as before.

| Change, each added to the row above | First | Last | us |
|---|---|---|---|
| The chosen row above | 0.212 | 0.267 | 2.1 |
| **Demotion** | 0.200 | 0.248 | 2.2 |
| **No splitting below 32 KiB in a full cache** | 0.198 | 0.239 | 2.6 |
| Epochs of 44 hits per entry instead of 64; not adopted | 0.198 | 0.236 | 2.8 |

Demotion alone gains 7% with Zipf 0.99 too. Requiring 1.4 or 0.7 times the victims' score was 1 to 3% worse. It gains less than calculated because 30% of the cache holds hot partitions,
which stay whole. After the reversal of all popularities it has 0.348 and 0.266 misses. The heads of large partitions are valid for 10 minutes, which would have passed a benchmark of five. In a large cache at a low rate
a demoted entry would have expired before its first read, so these are valid for 6 hours.

## More memory

The heap of a core of 256 MiB held 207 to 220 MB of its 268. The cache now uses two fifths of the memtables' share, `storage_memory_percent` is 86 instead of 82, and the heap's two limits are
90% and 93.5% instead of 87% and 91%. The cache grew from 128 to 142 MB. With 90, 93% and 96% it had 144 MB, and four times the capacity with 30% writes brought resident memory to 300.2 MiB, where the limit is 300.8. With the chosen values it reached 297.1 MiB.

## Wrong guesses

- **Finer size classes are nearly free.** Each class leaves half a page of 256 KiB unused, so 16 classes lost more than they saved in this cache. Their number now follows the square root of the capacity.
- **The cache could borrow all that the memtables and resident runs do not use.** Most of it is in use at each flush, so the cache would only evict and reload.
- **Writes cause two thirds of the compression.** They caused one third. The rest came from partitions that crossed the threshold at every halving of the counts, or entered and left the main queue on noisy counts.
