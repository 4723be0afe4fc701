# Snapshots and repairs repeated static cells for each row

**Found by** an independent model that tested clients.

**Symptom.** A partition of 5,000 rows with a static value of 100 KB took 445 KiB on disk. Its snapshot had 479 MiB, and a repair compared as much.

**Cause.** A large partition is read in parts of 64 KiB. Static cells of up to 256 KiB count against that limit, so each part had one row. And every part kept the static cells.

**Fix.** `ChunkLoader` adds their size to the limit, and keeps them only in the first part. Every part still has the partition tombstone.
No format changes: static cells that were themselves cut into parts were already omitted from later ones.

An earlier release would take the omission for a difference, and write the static cells again for each chunk. So repairs keep the old chunks below feature level 4.

**Cost.** Repairs of such a partition stay slow until all nodes are upgraded. The next incremental snapshot stores each large partition with static cells again.
Each read of a part still copies the static cells in memory.

**Tests.** `StaticValueRepairTest.*`.
