# A late write copies half of a failed batch (open)

**Found by** a tester, with refreshes under network faults. Release 0.4.0 has it too.

**Symptom.** A batch on two rows of one partition timed out on an isolated node, so the job's input lacked it. It then spread in the old table. After a late write to one row and the switch, reads returned that row of the batch without the other.

**Cause.** A late write copies only the items that compete with it, on the assumption that the load has the rest of their writes. A logged batch on one partition has no record, so no replay completes it.

**Failed attempt.** "Copy the whole of a write that overrides a late alias write" scanned the partition if any item competed, and also copied all items with the same timestamps. A copied tombstone needs the newer items of its scope, so the scan repeated until it found no new timestamp.
That fixed the reported case, but not partition deletions, list appends or batches with several timestamps.

An independent model that tested refreshes then showed wrong answers without any fault, each after a late write of one cell:

| Old partition | Effect in the new table |
|---|---|
| 10 rows of an earlier load, with one timestamp | All 7 rows that the job had omitted returned |
| One acknowledged batch | A loaded row got its old value, another was deleted, and 3 omitted rows returned |
| 10 independent inserts with a list and consecutive timestamps | All 10 old rows returned and replaced the loaded values |
| 20,000 rows of 1 KB from one load | The write was refused for its size, which no retry changes |

The attempt took equal timestamps for one failed write, but a load gives one timestamp to a whole table, and an acknowledged batch needs no completion. It also linked a column tombstone to the next timestamp, so the scan ran through unrelated statements.
The original bug needs a fault and these do not, so "Stop copying other rows with a late alias write" undid it.

**Options left.** None was built. The stored items do not tell whether their write failed, so every copy also happens after acknowledged writes, where it must not damage the load.

| Option | Drawback |
|---|---|
| Limit the attempt to small writes, and drop the link to the next timestamp | A small acknowledged batch still damages the load, and a large failed one stays split |
| Copy all newer items of the partition, or its whole tombstone | Omitted rows return, rows from another input are deleted, and wide partitions exceed the size limit |
| Forward what reaches the old table after step 1 | Catch-up also delivers acknowledged writes, which the load has |
| Give a logged batch on one partition a record | Each such batch costs more, and unlogged batches and single statements stay exposed |

**Tests.** The expected failure `LateWriteTest.KnownIssueCopiesAPartOfAFailedBatch` shows the bug. `LateWriteTest.WriteOfOneRowLeavesOtherLoadedAndOmittedRowsUnchanged` fails with the attempt.
