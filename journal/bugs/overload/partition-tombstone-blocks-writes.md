# Scans under a partition tombstone stopped all writes of a core

**Found by** a tester of storage. A partition tombstone spared 10 rows of a partition of 1.2 GB. 32 scans with `LIMIT 1` then stopped the writes of all tables for 5 s.

**Cause.** A read skipped an SSTable only if the tombstone covered all of its blocks; single blocks were skipped only under range tombstones. It pinned the memtables meanwhile. The guard that fails such a read once writes wait for it counted only blocks that start with a range marker.

**Fix.** `PartitionReader` skips each block that the partition tombstone covers. SSTables before version 4 have no timestamps for blocks, so the guard also counts the blocks that the tombstone empties.

**Tests.** `DeletedRangeTest.ReadSkipsTheBlocksThatAPartitionTombstoneCovers` and `ReadUnderAPartitionTombstoneFailsInsteadOfBlockingWrites`.
