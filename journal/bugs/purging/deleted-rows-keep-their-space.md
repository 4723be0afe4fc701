# Deleted rows of large partitions kept their space

**Found by** an independent model that tested the storage engine.

**Symptom.** Deleting 90% of a table started no compaction. `compact` failed for lack of space if the mostly deleted partition exceeded the
free space.

**Cause.** A partition or range tombstone counted as 4 KiB of garbage. Compaction preallocated the size of a partition's input.

**Fix.** A flush adds the row blocks that its tombstones cover to the garbage of their SSTables. The output of a compaction grows in steps.

SSTable version 4 has the timestamps of each block, for a range deletion beside newer rows, and a row count, from which a deleted row gets the mean size. The manifest
keeps the sum over a restart.

**Cost.** A flush passes over its entries once more. Deletions of absent rows count too, so a table is rewritten in vain after deletions of a tenth of its row count.

**Tests.** `DeletedRangeFormatTest.CompactionStartsForDeletedRowsAndNeedsSpaceOnlyForTheOthers`. `DeletedRangeTest.*ACompaction`, `DeletedRangeTest.RestartKeepsTheSizeOfDeletedRows`.
