# Read repair copied rows of an incomplete version

**Found by** seed 39350 of the simulation. It was not reproduced with separate processes.

**Symptom.** A replica's store had two of the four rows of a batch on one partition. The partition copy that ran at that time was not the cause: the rows had arrived 40 ms earlier.

**Cause.** Of three replicas, one had missed the batch, and another had not yet applied a deletion of the partition, so its result ended at the byte limit.
The resolver then [writes the merge of the complete versions](read-repair-of-shrunk-partition.md). Since it had read every replica, it sent only the union of their differences from that merge.
A difference consists of whole rows. That of the incomplete version had each row from which the deletion removed a cell, with the newer cells of that row, but no row beyond the limit.
Release 0.4.0 has the same code.

**Fix.** The resolver sends the union of the differences only if every version is complete. Otherwise it sends the merge of the complete versions, as it does if a replica was not read.

**Cost.** Such a repair can include rows that all replicas have.

**Test.** `ReadTest.RepairCopiesNoRowOfAnIncompleteVersion`.
