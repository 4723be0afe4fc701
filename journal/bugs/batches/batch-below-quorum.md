# A logged batch at TWO or THREE ran below a quorum

**Found by** an independent model that tested replication.

**Symptom.** With five replicas, two isolated nodes acknowledged a logged batch at `TWO`, and a `QUORUM` read missed it.

**Cause.** Only `ANY`, `ONE` and `LOCAL_ONE` were raised.

**Fix.** `TWO` and `THREE` are compared with the factor of each keyspace, also with the next one during a change. One level for the whole batch would have lowered
`THREE` to two replicas in its keyspaces of factor 3.

**Cost.** Such a batch now needs a quorum.

**Test.** `BatchConsistencyTest.LevelIsRaisedToAQuorumOfEachKeyspaceAndNeverLowered`.
