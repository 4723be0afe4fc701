# QUORUM reads failed after the disks had filled one by one

**Found by** an independent model that tested replication.

**Symptom.** All three nodes were up and two had the rows, but most reads through the third got a read failure.

**Cause.** The node whose disk filled first had missed writes. A read that included it had to repair it, and every full disk refused that write.

**Fix.** If replicas refuse the repair, the read is repeated on other sets of replicas that satisfy its level, and returns the result of a set that agrees. Reads stay
monotonic, because that many replicas store the result.

Merely checking whether the others have the first result, as an exhausted repair budget does, would not suffice. The last disk to fill holds failed writes
that no other has, and with five replicas two may be stale.

**Cost.** Up to 21 further reads for a read that would have failed. The refused repair still counts in the coordinator's failure metric. A read still fails if no quorum
agrees and none can be repaired.

**Test.** `FullDiskReadTest.QuorumThatAgreesAnswersIfNoReplicaAcceptsARepair`.
