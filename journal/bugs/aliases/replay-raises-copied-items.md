# The replay of a late batch overwrote loaded rows

**Found by** an independent model that reproduced suspected losses.

**Symptom.** A batch had a late deletion and a present write in one partition. Its replay replaced a loaded value with the old one, and doubled a list.

**Cause.** The record merges the statements of a partition. The replay kept the overriding items above the greatest timestamp of all of them, and so above the load.

**Fix.** The replay splits the mutation by its timestamps. That needs no new field in the record, so it also covers records of 0.4.0.

**Cost.** One read for each late timestamp of a partition.

**Tests.** `LateBatchReplayTest.PresentStatementDoesNotRaiseTheCopiedItemsAboveTheLoad`. The simulation sends such batches too, but 300 seeds did not catch this without the fix: step 1 now completes nearly all records first.
