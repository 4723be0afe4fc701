# Cost that followed the stored size

## Large rows

A row is never split, so a write to one element merged all of the row: in the memtable at every sixth write, and in
the cache at every one. The merge also sorted the cells from scratch.

| Option | Verdict |
|---|---|
| Split rows between cells | Changes the partition format and every reader. Not built |
| Merge the sorted runs of cells instead of sorting them | Done, but the merge stays linear in the row. Not measured by itself |
| Memtable: leave a version with a large row alone, and start another | Chosen |
| Cache: evict at the first small write | A row with a large blob and a small, often written column would be loaded again for most reads. Not built |
| Cache: evict after eight such writes without a read | Chosen. A row that is read all the time still costs a merge for each write |

CPU time of one replica for each of 1,000 appends, in us; one run of a development build on a busy machine:

| Collection | Empty | 30,000 elements, in the memtable | 30,000 elements, also cached |
|---|---|---|---|
| List, before | 180 | 1,350 | 9,050 |
| List, after | 160 | 190 | 210 |
| Map, before | 470 | 4,360 | Writes timed out |
| Map, after | 160 | 150 | 290 |
| Static list, after | 150 | 200 | 140 |

Appends and range deletions in a partition of 30,000 rows cost as much as an append to an empty list (135 to 165 us).

## Rows above the size of a message

A row above 128 MiB did not fit an internode message, so every scan and every repair that reached it failed.

| Option | Verdict |
|---|---|
| Send messages in fragments | Exact and small, but each scan would move the row from every replica into the coordinator's memory. Not built |
| Project columns on the replica | Replicas know no schema, and liveness, digests and read repair need the other columns. Not built |
| Store a row in parts | The only one that bounds memory whatever the row's size. It changes the merge, the cache and every reader. Not built |
| Replace the largest columns of a result with placeholders that merge like cells | Chosen for reads |
| Boundaries between cells | Chosen for repair and snapshots. Each part of 16 MiB reads the whole row, so the time is quadratic |

The first placeholder had only the timestamp of the newest live element. A randomized comparison with the full merge found a wrong
answer in trial 12,291: another replica's collection tombstone covered it, and one of that replica's elements, which the omitted cells
had deleted, came back. Newer dead elements now have a placeholder of their own.

Memory still follows the row: on a core of 512 MiB, the peak resident size was 933 MiB with a row of 130 MiB and 2,226 MiB with one of
400 MiB, both in compaction. Twelve concurrent reads did not raise it. A core loads one such row at a time for clients and one for background work, no longer prefetches it,
and gives it a block of its own.

## Keys, cells and columns

One core of 512 MiB, a development build on a busy machine, one run each: load, compact, uncached lookups and `count(*)`.

| Data | Result |
|---|---|
| 2,000 partition keys of 60 KB | Nothing unusual; the index has 0.05 MB |
| 30 cells of 6 MB; 2,000 rows of 1,000 columns | Nothing unusual |
| 20,000 clustering keys of 2 KB in one partition | The index has 4.6% of the data. Not changed |
| 2,000 clustering keys of 60 KB | The index, which stays in memory, had 120 of the 121 MB: each row was a block, with its key as the boundary |
| 5,000 rows beside a static value of 1 MB | The header alone reached the byte limit, so each read returned one row. A count took 0.30 s of CPU time, and now at most 0.02 s |

A row block now has at least 16 times the size of its boundary, which leaves an index of 8.1 MB. A lookup among keys of 60 KB then reads about 1 MB, and takes 2.6 ms of CPU time instead of 1.5. Boundaries cut to the
shortest distinguishing bytes would shrink the index further, but they reach paging states and range markers, which expect whole components.

## Many tables

Each table has its own files on each core, and each file had a descriptor, as did each free file. Sharing files between small
tables would also save syncs, but changes the format, and makes `DROP` rewrite data. A cache of descriptors was chosen.

With 2,000 tables on 4 cores and a limit of 20,000 descriptors, three flushes took 5 to 6 s each and left 22,000 files and 10,049
descriptors. The node restarted in 4 s. Each compaction step still rewrites the core's whole manifest, so merging all tables takes
time quadratic in their number.
