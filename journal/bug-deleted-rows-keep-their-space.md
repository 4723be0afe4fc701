# Deleted rows of large partitions kept their space

**Found by** an independent model that tested the storage engine.

**Symptom.** Deleting 90% of a table started no compaction. `compact` failed for lack of space if the mostly deleted partition exceeded the
free space.

**Cause.** A partition or range tombstone counted as 4 KiB of garbage. Compaction preallocated the size of a partition's input.

**Fix.** A flush adds the row blocks that its tombstones cover to the garbage of their SSTables. The output of a compaction grows in steps.

**Cost.** A flush passes over its entries once more. The count is not stored, so a restart forgets deletions that have not yet started a
compaction.

**Open.** Row deletions are not counted, nor is a range deletion in an SSTable that has newer data of the partition. The index has neither the size of a row nor the timestamps of a block,
and an estimate that is too high would rewrite tables without freeing space.

**Tests.** `DeletedRangeTest.CompactionStartsForDeletedRowsAndNeedsSpaceOnlyForTheOthers`. `DeletedRangeTest.KnownIssue*NoCompaction` are expected failures.
