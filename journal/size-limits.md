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

A row above 128 MiB does not fit an internode message. Scans that do not select its columns would need a projection on the
replica, or messages in fragments. Neither is built; the error names the partition.

## Many tables

Each table has its own files on each core, and each file had a descriptor, as did each free file. Sharing files between small
tables would also save syncs, but changes the format, and makes `DROP` rewrite data. A cache of descriptors was chosen.

With 2,000 tables on 4 cores and a limit of 20,000 descriptors, three flushes took 5 to 6 s each and left 22,000 files and 10,049
descriptors. The node restarted in 4 s. Each compaction step still rewrites the core's whole manifest, so merging all tables takes
time quadratic in their number.
