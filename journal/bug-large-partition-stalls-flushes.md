# The merge of a large partition stopped all writes of its core (narrowed)

**Found by** a model that traced the timeouts that remained after [starved resends](bug-starved-resends.md) were fixed.

**Symptom.** During the load of one partition, a core accepted no write for the rest of a merge.

**Cause.** A compaction step cannot end within a partition, and no other runs meanwhile. Flushes added runs up to the limit of 48, and then
waited for the whole remainder. A step without urgency of its own stayed slow although they waited.

**Fix.** The limit rises from 24 to 48 with the merged fraction of the partition, so a flush waits for about 1/24 of the merge. A waiting flush
gives compaction its full share of the disk.

| Considered | Verdict |
|---|---|
| Let flushes pass the limit | Lookups and memory would have no bound, and the stall would follow the step |
| Abandon the step for a smaller merge | Large merges would never end, and their inputs would fill the limit |
| Run small merges within the step | It would lift the limit of 48 flushes for each merge, but makes steps concurrent. Not built |

**Cost.** A burst of flushes can wait at 24 runs that would have ended below 48.

**Still open.** A partition of hundreds of memtables slows writes beyond their timeout, as
`StorageCapacityTest.LoadOfALargePartitionWithBoundedConcurrencyFails` shows with memtables of 250 KB. The refusal in the scenario `large-partition` was not reproduced:
before this fix, 830 MB were loaded into real processes without an error, though without the scenario's other traffic.

**Test.** `MergePacingTest.FlushesAreSpreadOverTheMergeOfALargePartition`.
