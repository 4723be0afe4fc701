# The merge of a large partition stopped all writes of its core (narrowed)

**Found by** a model that traced the timeouts that remained after [starved resends](../replication/starved-resends.md) were fixed.

**Symptom.** During the load of one partition, a core accepted no write for the rest of a merge.

**Cause.** A compaction step cannot end within a partition, and no other runs meanwhile. Flushes added runs up to the limit of 48, and then
waited for the whole remainder. A step without urgency of its own stayed slow although they waited.

**Fix.** The limit rises from 24 to 48 with the merged fraction of the partition, so a flush waits for about 1/24 of the merge. A waiting flush
gives compaction its full share of the disk.

Rolling merges also rewrote the whole partition again and again: 130 MB for a load of 15 MB. In a part without lookups, a merge into an oversized file now waits until 2 s after the last flush.

| Considered | Verdict |
|---|---|
| Let flushes pass the limit | Lookups and memory would have no bound, and the stall would follow the step |
| Abandon the step for a smaller merge | Large merges would never end, and their inputs would fill the limit |
| Run small merges within the step | It would lift the limit of 48 flushes for each merge, but makes steps concurrent. Not built |

**Cost.** A burst of flushes can wait at 24 runs that would have ended below 48. Such a part has only tier merges during its load, so its first lookups read more runs.

**Still open.** A partition of hundreds of memtables slows writes beyond their timeout, as
`StorageCapacityTest.LoadOfALargePartitionWithBoundedConcurrencyFails` shows with memtables of 250 KB. Its first failure moved from row 129 to beyond row 1,000 in the traced runs, where all nodes of the shared disk stall together, perhaps
while they free merged files. Its limit rose from 2,000 to 6,000 rows, so that it cannot pass by chance. The refusal in the scenario `large-partition` was not reproduced:
before this fix, 830 MB were loaded into real processes without an error, though without the scenario's other traffic.

**Tests.** `MergePacingTest.FlushesAreSpreadOverTheMergeOfALargePartition` and `MergePacingTest.LoadOfALargePartitionRewritesItOnlyAfterwards`.
