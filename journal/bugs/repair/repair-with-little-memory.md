# A repair split a batch on a core with little memory

**Found by** a review of the limits of [atomic repair](../../design/repair-isolation.md).

**Symptom.** With under about 36 MiB of storage memory, a replica stored a repaired batch of 150 KiB in 15 mutations, so a read could see a part of it.

**Cause.** One repair mutation was limited to half a commit log segment. That limit outlived its reason: the log now
[creates a larger segment](../replication/unequal-size-limits.md) for a record that needs one.

**Fix.** From feature level 2, at which every node can do that, the limit is 256 KiB with any memory.

**Cost.** On such a core, a repaired partition above the segment size creates a segment, which delays the core's other writes.

**Tests.** `LargePartitionRepairTest.RepairWithLittleMemoryKeepsASmallerBatchWhole` and `RepairKeepsABatchAboveTheSegmentSizeWhole`. The earlier expected failure
counted log records, and so could not have passed: a replica also logs the copy that its peer passes on. The first test counts distinct ones.
