# DROP KEYSPACE succeeded while a quorum still served it

**Found by** reasoning, and shown on real processes by an independent model that tested recovery.

**Symptom.** A `DROP KEYSPACE` timed out beside two isolated nodes. Its repetition succeeded at once on a node that had restarted with an empty
disk. Reads returned dropped rows, and after the keyspace was created again, 33 of 33 `QUORUM` writes were lost.

**Cause.** A node derives unconfirmed removals from the states that it passes through. After a snapshot it assumed one in every existing keyspace, but none in an absent one.

**Fix.** Such a node copies the pending removals of a peer that has seen every state. Until then it waits for all nodes. Sending them with the snapshot
would have changed three messages, one of which is Raft's.

**Cost.** If no reachable peer knows them, as among nodes of an earlier version, this node's table changes need all nodes.

**Test.** `RemovalBarrierTest.NodeWithAnEmptyDiskWaitsForADroppedKeyspace`.
