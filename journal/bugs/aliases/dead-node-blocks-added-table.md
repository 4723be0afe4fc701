# Step 1 beside a dead node stopped all writes through the alias

**Found by** an independent model that tested aliases.

**Symptom.** The only replica of another keyspace in its datacenter was dead, and that keyspace had a batch log. Step 1 committed and failed, and all writes got `Unavailable` until the node returned.

**Cause.** The added table is blocked until the placements of such batch logs confirm the change, but the statement checked only its own keyspace.

**Fix.** Step 1 now [completes the batches](completed-batch-replayed.md) of exactly those logs before its proposal, and so fails without a change.

**Cost.** None.

**Tests.** `TwoDatacenterAliasTest.DeadReplicaOfAnotherBatchLogRefusesTheAdditionOfATable`.
