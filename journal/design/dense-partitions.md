# A dense form for cached partitions

## Problem

Disk reads limit `bid-lookup`. The [cache's harness](cache-density.md#method) showed where a full cache of 142 MB kept its bytes: 39 MB in LZ4 partitions, 39 MB in
group heads, and **49 MB in uncompressed partitions**, because each read of an LZ4 partition decompresses all of it, so frequently read ones were exempt.
A row with 72 bytes of value takes 113 bytes, and about 88 with LZ4.

## The optimum

A calculation with known probabilities for one core of the fleet shape: 183,000 users that it reads, at 28,000 operations/s. Each user gets the
form with the most hits for the memory. The figures are disk reads per lookup, without allocator waste.

| Cache, MB | Bytes per row | Forms besides the whole partition | After the load | After 300 s | After an hour |
|---|---|---|---|---|---|
| 284 | 113 | None | 0.182 | 0.232 | 0.520 |
| 284 | 113 | Group heads | 0.170 | 0.207 | 0.332 |
| 284 | 88 | Group heads | 0.133 | 0.168 | 0.298 |
| 284 | 88 | Also at most 10 rows of each group | 0.133 | 0.167 | 0.228 |
| 284 | 88 | Also the heads with the first 32 rows | 0.129 | 0.160 | 0.206 |
| 284 | 78 | Group heads | 0.116 | 0.149 | 0.282 |
| 345 | 78 | Group heads | 0.086 | 0.117 | 0.253 |
| 345 | 78 | All | 0.081 | 0.109 | 0.163 |

Within five minutes, only fewer bytes per row and more memory help. Dropping old versions matters after an hour.

## Design

`dense_partition.h` has the layout. A directory of about 2 bytes per row and 5 per group precedes the values, and no row depends on the previous one except for
its group's prefix. A read therefore passes the rows that it does not need without decoding them. It produces a small encoded partition,
from which the ordinary `ResultBuilder` selects the result, so the filter may keep too many rows but has no logic for tombstones or paging.

| Alternative, rejected on paper | Why |
|---|---|
| Each row as a difference from the previous one | About 13 bytes per row, no better than LZ4 where rows share timestamps, and every row must be decoded |
| Encoding again at each write | A stream of writes without reads would pay microseconds for each. Writes stay beside the body, and the next read merges them once |
| Replacing LZ4 | Text values shrink by 44% with it. A sample of 1 KiB decides for rarely read partitions |

## Results

The harness with 91,700 users, 142 MB and 3.6 million lookups. Misses per lookup in the first and last quarter repeat within 0.002.

| | First | Last | Partitions cached |
|---|---|---|---|
| LZ4 for cold partitions | 0.192 | 0.215 | 42,900 |
| Dense | 0.180 | 0.189 | 49,200 |

**Cost.** Reads of frequently read partitions now decode their rows, and some merge a write. In one run each, on a machine with a load average above 60, hits took 2.0 us per
operation instead of 1.5, and compression 0.6 instead of 0.8. A cache that has never evicted compresses nothing, and is unchanged.

The benchmark's loaded rows share four event times and four timestamps in each partition, which suits this form. An appended row, which shares neither, takes about 11 bytes more.
