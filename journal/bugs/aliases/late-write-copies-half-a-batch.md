# A late write copied half of a failed batch

**Found by** a tester, with refreshes under network faults.

**Symptom.** A batch on two rows of one partition timed out on an isolated node, so the job's input lacked it. It then spread in the old table. After a late write to one row and the switch, reads returned that row of the batch without the other.

**Cause.** A late write copied only the items that compete with it, on the assumption that the load has the rest of their writes.

**Fix.** If any item competes, the coordinator or the replay scans the partition, and also copies the items with the same timestamps: cells, static cells, row markers, and cell, row and range tombstones.
A copied tombstone needs the newer items of its scope, so the scan repeats until it finds no new timestamp.

**Still open.** The stored items do not tell whether their write failed, so every copy also happens after acknowledged writes, where it must not damage the load. These options were rejected for that reason, and not built:

| Remaining case | Option | Effect without any fault |
|---|---|---|
| A partition deletion | Copy the whole tombstone | It deletes all rows that the job took from another input (`StaticCellUnderAPartitionDeletion`) |
| An appended list element | Copy it | It appears twice |
| Several timestamps, or a part that another failed write has replaced | Copy all newer items of the partition | All newer rows that the job has omitted return, and wide partitions exceed the size limit |
| A part below a write that the added table has | Copy with the original timestamps | A write below the load replaces loaded values (`WriteBelowTheLoadLeavesLoadedColumnsUnchanged`) |
| The late write's own timestamp | Scan for it too | Every repeated event and every replay reads its whole partition |

Forwarding what reaches the old table after step 1 has the same defect: catch-up also delivers acknowledged writes, which the load has.

**Cost.** None for a write that is not late, or that meets no newer data. Any other reads its whole partition uncached, and can time out on a very large one. Its competing items count twice towards the size limit.
The rest of an overriding write replaces its loaded versions if the late write outranks the load, and returns if the job has omitted it.

**Tests.** `Cases/LateWriteCaseTest.*Failed*`, `LateWriteTest.CopiesOnlyTheOverridingWritesOfALargePartition`, `LateBatchReplayTest.CopiesAllRowsOfAnOverridingWrite`, and the expected failure `LateWriteTest.KnownIssueCopiesAPartOfAFailedWrite`.
