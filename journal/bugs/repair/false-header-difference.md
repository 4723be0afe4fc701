# Repairs found differences between identical replicas

**Found by** an independent model that tested recent fixes.

**Symptom.** For a partition over 256 KiB with a partition tombstone and a static cell, `compare-replicas` listed a header on one node only, and no repair removed that.
No data was lost, and 0.2.0 is not affected.

**Cause.** Since [only the first part has the static cells](repeated-static-cells.md), the header of the second part differed from it, and became a fragment of its own.
The initiator read the start of the partition in two parts, and a peer in one.

**Fix.** A header without static cells is no fragment if the previous part has the same tombstone. An earlier fragment has that tombstone, so it is still compared and sent.

**Cost.** None.

**Test.** `DeletedPartitionRepairTest.AllPartsHaveOneHeaderFragment`.
