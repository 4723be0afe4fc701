# Reads behind a range deletion stalled the core and its writes

**Found by** an independent model that tested the storage engine.

**Symptom.** `LIMIT 1` behind 100 MB of deleted rows took 6 to 13 s while the partition was written, held the core for 100 ms at a time and
exceeded the memory budget. Scans over such rows made the writes of other tables time out.

**Cause.** Deleted blocks counted toward no limit. A read that a write had restarted retained them all and merged them again after each
write, and it pinned the memtables throughout.

**Fix.** Within a range tombstone, the reader skips the row blocks whose index entry shows that they are older. Retained blocks are merged
first and combined, so a deleted range takes one. A read that still passes many deleted blocks fails once writes wait for it.

**Rejected.** Ending a result after some input bytes makes equal replicas return different results, and joins two states of a partition that
has few live rows, which can show half of a batch.

**Cost.** That failure, which needs an SSTable before version 4 with both deleted and newer rows of the partition. Version 4 takes 8 bytes of memory for each row block. Such a read also still outlives its
timeout.

**Tests.** `DeletedRangeTest.Read*`, `RetainedBlocksTest.DeletedRangeTakesOneBlock`.
