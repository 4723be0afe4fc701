# Caching only the rows that reads use

## Problem

Appends enlarge the cached partitions, so the misses of `bid-lookup` rise during a run, although each of its reads has a bounded result. The cache could
keep a whole partition or [the newest row of each group](cache-density.md), and nothing between. Partly used pages also took 9.9 of its 142 MB.

## Method

The program of [the earlier entry](cache-density.md) drove the real `RowCache`, with [dense partitions](dense-partitions.md), 91,700 users and 142 MB including unused pages.
The figures are misses per lookup in the last quarter of a run whose writes equal 5 or 15 minutes at 28,000 operations/s per core. The hour has 11,500 users and 20 MB.
Each figure is one run with one seed; seeds differed by under 0.002 in the earlier entry. Times are the cache's CPU time per operation on a busy machine, and vary by about a tenth.

## Smaller pages

Each size class leaves about half of a page unused. Pages cannot simply be smaller, because mimalloc reuses only a span of 256 KiB for other sizes.
The classes up to 8 KiB now have pages of 64 KiB, which are slots of such a span, and a sparse span is evacuated like any page. That also pays for 16 classes per doubling.

| Option | 5 minutes | Unused MB | Entry headers and rounding, MB |
|---|---|---|---|
| Before | 0.189 | 9.9 | 11.0 |
| Failed: 16 classes, and an allocation may use a free slot that is an eighth larger | 0.188 | 12.0 | 8.4 |
| Failed: the same with 32 classes | 0.191 | 15.9 | 7.1 |
| **Four small pages in a span** | 0.182 | 5.5 | 9.8 |

The gain is a fixed number of megabytes, so it is negligible for a cache of gigabytes.

## Row subsets

A subset has the first rows of each group and of the partition, with counts that follow the limits of the table's recent reads. For each partition one pass measures
three subsets, and the entry is ranked by the reads per byte that its next demotion loses. A calculation with known probabilities promised 5%, 12% and 31% fewer misses for the three durations.

| Option | 5 minutes | 15 minutes | us at 5 minutes |
|---|---|---|---|
| Before, with the old pages | 0.189 | 0.250 | 3.7 |
| A victim is the worst of 16 instead of 8, alone | 0.189 | | 3.6 |
| Subsets, without that of the heads and the leading rows | 0.190 | 0.239 | 4.6 |
| All three subsets | 0.191 | 0.238 | 5.0 |
| The same, with the worst of 24 | 0.187 | 0.234 | 5.1 |
| The same, and one pass decides both the rank and which unread rows to drop | | 0.231 | |

| With small pages | 5 minutes | 1 hour | us at 5 minutes |
|---|---|---|---|
| Before | 0.182 | 0.445 | 3.9 |
| **Chosen**: three subsets, one pass, the worst of 16 | 0.180 | 0.333 | 4.6 |
| Without the subset of the heads and the leading rows | 0.182 | 0.333 | 4.6 |
| The worst of 32 | 0.178 | | 5.1 |

So subsets save 1% of the misses after 5 minutes, about 7% after 15 and 25% after an hour. **They cost about 0.7 us per operation**, mostly to measure and demote partitions. A workload
without grouped or limited reads skips that work.

## Wrong guesses and limits

- **The middle subset gains 5% from the start.** It gains 1 to 3%, and only with more samples for each victim, probably because more subsets put more entries near the threshold.
- **The policy's constants have more to give.** A smaller window, shorter epochs, no allowance for the size of a miss, a higher threshold for hot entries and a stricter readmission each changed the misses by about 1% or less.
- **Misses still rise.** After the hour, more than half of the cache holds partitions that were loaded with over 32 KiB. Those are split into blocks, and lose only their unread blocks.
