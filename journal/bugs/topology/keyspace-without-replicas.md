# A keyspace without replicas could not get new ones

**Found by** an independent model that tested membership changes.

**Symptom.** The last node of a datacenter left while a keyspace there had no table. After a table was created, the keyspace's next `ALTER` never ended, and no
node was ready.

**Cause.** A gained range without a source counted as lost, although it had never had a replica.

**Fix.** The rebuilder completes the copy of such a range without a source. No write can have been stored, because the last replica of a keyspace with a table
cannot leave.

**Cost.** None.

**Test.** `SharedTransitionTest.KeyspaceWithoutReplicasGetsNewOnes`.
