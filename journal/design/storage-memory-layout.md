# Layout of the memtables and the row cache

## Problem

A cached read and a replica write were expected to cost 1 us and 1.5 us. The first version measured
7 to 10 us and 5 to 8 us. The estimate had assumed a cache miss of 100 ns; on the test machine a dependent load
over gigabytes costs 430 ns, because of nested paging. Instructions hardly matter. What counts is the
length of each chain of dependent misses.

`store_benchmark DIRECTORY 30000 800 1200000` runs one core's store under the mix of `bid-lookup`, while
each user gains 40 rows on average, and the busiest thousands. Nanoseconds, in the last of its three
periods:

| Version | Grouped read | History | First 32 rows | Unknown user | Applying a write |
|---|---|---|---|---|---|
| 1: B-tree memtable, blocks behind pointers | 10,800 | 5,000 | 4,800 | 5,300 | 7,000 |
| 2: leaves, boundary prefixes, staged prefetch | 10,800 | 1,830 | 2,660 | 3,660 | 3,420 |
| 3: and group heads | 1,090 | 1,480 | 1,910 | 1,670 | 3,380 |

These are single runs on a machine that was compiling; one period of version 1 was 2.5 times slower
than shown. Two alternating repetitions under a lighter load gave a smaller gain:

| Version | Grouped read | History | First 32 rows | Unknown user | Applying a write |
|---|---|---|---|---|---|
| 1 | 6,960, 6,690 | 3,280, 3,010 | 4,110, 3,670 | 3,620, 3,490 | 5,450, 5,170 |
| 3 | 1,390, 1,170 | 1,970, 1,570 | 3,120, 2,280 | 3,080, 2,540 | 5,020, 3,910 |

Between versions 2 and 3 only the grouped read and the write changed, so the other columns of the
first table show the noise. The three changes of version 2 were not timed separately: the prefixes account
for the two sliced reads, the leaves for the unknown user, and all three for the write. Every write
here hits the cache, and includes about 0.5 us of system calls.

The write misses its target. In a profile of a real cluster at 20,000 operations/s per core, storage,
merging and copying are together about 7% of the samples, so the work stopped here.

## Group heads

A grouped read of a large partition visited one block for each group: 16 pages, each behind an index
search.

- A learned skip pointer in each block (version 1) saved the searches, but made the 16 misses one
  dependent chain. It gained nothing measurable over version 2, which has none.
- Keeping the result of the grouped read inside the cache entry makes the read one `memcpy`. The
  difficulty is expiry. Tracking the earliest expiry of the heads would force a rebuild whenever one
  expires; computing the heads for a time 10 minutes ahead makes them valid for every earlier time,
  including that of a coordinator with a slow clock.
- A write of live rows is merged into the heads. Anything else drops them, and the next read rebuilds
  them from the blocks.

Version 2 already had the heads, but the benchmark's rows expired after 2 seconds, so none qualified.
That is a real limit: a table whose TTL is under 10 minutes, or whose heads exceed 16 KiB, keeps the
slow read. Small partitions get no heads, since they would add half to their memory.

## Memtable

| Option | Outcome |
|---|---|
| B-tree of merged partitions | About 1.4 us for the search, which cannot be prefetched, and as much for merging into a cold partition |
| Hash table, sorted at the flush | Not built. Repair scans the memtables continually and needs token order |
| Buckets by the token's high bits | Not built. In a large ring a node's tokens fall into a few buckets |
| Sorted directory of unsorted leaves | Chosen. A write appends a version and reads no partition; the seventh version of a key merges them |

The cost is about 70 bytes for each unmerged write.

## Row cache or block cache

[cache-policy.md](cache-policy.md) has the later comparison. At first only the row cache was built. A block cache needs no work on a write, but each hit would repeat the
path of a miss without its disk read: filters, indexes, memtables and a merge. The "unknown user"
column is that path without any data, and it already costs more than a whole grouped hit. Compaction
also rewrites all blocks every few minutes, which would empty a block cache.

## Unknown users

Caching every absent partition gave a tenth of all reads an entry and an eviction, for keys that never
recur. An absent key is now cached only if it misses twice within about 2,000 absent keys.

## Reads that overlap writes

Inserting a loaded block is safe without any invalidation protocol, because it is merged with the
pinned and all later memtables after the disk read. The remaining hazard is a read of several disk
rounds that sees half of a mutation. Restarting such a read could starve it on a busy key, and bounding
the restarts would give up atomicity, so after the first restart it keeps the blocks that it has loaded.
