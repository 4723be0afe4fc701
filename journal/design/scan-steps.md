# A scan on a node with many cores

## Problem

A replica asked each of its cores for its share of a page, but at least 16 KiB, and kept the first 128 KiB of the merged results. On 32 cores it
discarded most of what it read. A large table is the worst case: the tokens of one core then hold more than a page without interruption, so one core's result is used,
and is cut at its share.

## Design

All cores now scan one token span, which the SSTable indexes predict will fill 80% of the page. Only the cores that own tokens of that span are asked.
If the page is less than half full, the next span is sized from what the earlier ones returned. A limit for each core remains, for data that is in memtables and thus not predicted.

An earlier prototype asked all cores, made one estimate, and raised the page to 512 KiB. It read 2.6 bytes for each byte. The page stays at 128 KiB, because it is also a message between nodes that lookups may wait behind.

## Measurements

One node of 32 cores on a busy machine, with 1 GB of `bid-lookup`, fully compacted. Eight concurrent `count(*)` queries scanned token ranges at `ONE`.
Old and new returned the same row count and sum of keys.

A core's uninterrupted part of the ring holds about 1 MB on a node with 2 TB. `sharding_ignore_msb=5` gives that size to this small table. With the default of 20 it holds less than one partition.

| `sharding_ignore_msb` | Version | Disk bytes per byte | Requests per MB | CPU ms per MB |
|---|---|---|---|---|
| 5, 130 MB scanned | Old | 16.9 | 690 | 219, 218, 193, 199 |
| | New | 1.24 | 38 | 10.4, 9.8, 10.6 |
| 20, 32 MB scanned | Old | 11.2 | 495 | 144, 138, 143 |
| | New | 2.0 to 2.2 | 190 | 57, 41, 48 |

The runs with 20 alternated. Those with 5 did not; their disk figures are counters.

The risk was a loss on small nodes at `QUORUM`: replicas now end their pages at different partitions, and the coordinator discards the excess.
They gained too, because a span also bounds the read-ahead in each run. Three nodes, just after a load, in three alternating runs; bytes are those of two replicas:

| Cores per node | Version | Disk bytes per byte | CPU ms per MB |
|---|---|---|---|
| 1 | Old | 2.5 | 6.5, 5.9, 6.5 |
| | New | 1.2 | 4.9, 4.1, 5.2 |
| 4 | Old | 2.9 | 15.9, 16.0, 12.5 |
| | New | 1.15 | 5.9, 5.7, 5.2 |

## What remains

In the small table a page takes about one partition from each of 20 cores. Each is a message, a wake-up and a read that is aligned to 4 KiB, so only a larger page would help.
The effect of a faster scan on the latency of lookups was not measured.
