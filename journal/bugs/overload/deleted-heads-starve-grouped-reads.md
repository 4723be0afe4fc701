# Deletions of the first rows of groups starved `GROUP BY`

**Found by** a tester of the [bound on retained blocks](grouped-reads-retain-the-partition.md), with 1,000 groups of 100 rows that were used as queues.

**Cause.** A repeated read retained only the head of each group. Each deleted head sent the next pass to disk, where it met further deletions.

**Fix.** It also retains two spare rows for each group. After each discarded pass, the groups that are read again get four times as many, up to the end of their block and 4 MiB in all.
A block from disk is now merged with the memtables once instead of twice.

Reads that timed out, with all three builds running at the same time on a heavily loaded machine:

| Deletions per second | Whole blocks (release build) | Only heads (development build) | Spare rows (development build) |
|---|---|---|---|
| 1,000 | 3 of 21 | 6 of 7 | 3 of 24 |
| 2,000 | 4 of 10 | 6 of 6 | 5 of 14 |

A limit of 1 MiB gave 3 of 28 and 4 of 10 in other runs. It covers only about 100 blocks.
The load of the earlier bug still peaks at 286 MiB. 79 of 320 of its reads succeeded, against 47 of 256 before, and 139 of 320 without writes to the partition.

**Cost.** A repeated grouped read retains up to three times its result, plus 4 MiB if its heads are being deleted.

**Tests.** `StoreTest.GroupedReadEndsWhileItsHeadsAreDeleted` (36 deletions pass during the read, and 4,144 without spare rows), and `RetainedBlocksTest.SpareRowsIncreaseAfterADiscardedPass`.
