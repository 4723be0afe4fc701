# A second change of a keyspace let one write abort every node

**Found by** an independent model that tested membership changes.

**Symptom.** While a new factor was being copied, the keyspace's only table was dropped, its replication class was changed, and the table was created again. A write at
`EACH_QUORUM` aborted each node that received it.

**Cause.** A keyspace without tables could change at any time, and the transition kept its old settings. The two placements then had different quorum groups, and the planner
indexed one with the other's.

**Fix.** `check_proposal` refuses a second change of a keyspace in a transition. Erasing the old settings instead would change the meaning of a log entry. An older node or a
concurrent proposer can still get such an entry into the log, so the planner answers `Unavailable` at `EACH_QUORUM` and `LOCAL_QUORUM` while the classes differ.

**Cost.** The second `ALTER KEYSPACE` must wait for the end of the transition, as documented.

**Tests.** `SharedTransitionTest.KeyspaceWithoutTablesDoesNotChangeTwice` and `SharedTransitionTest.PlacementsOfTwoClassesRefuseEachQuorum`.
