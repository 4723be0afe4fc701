# One down node stops purging everywhere

**Found by** the model that designed [purging beside logged batches](logged-batches.md#batches-and-purging), as a cost of that design.

**Symptom.** Once a keyspace has a batch log, no horizon advances while one of its replicas is down. Deleted and expired data accumulates.

**Cause.** That node may have the only record of a batch, so settling read all replicas.

**Failed attempt.** Settling fenced the running nodes and read at `QUORUM`. The other ranges were then purged, and the returning node's batches were dropped whole. But the gap of
[a returning disk](bug-batch-on-returning-disk.md) then needs only a crash: with a settling that missed the down node, a directed simulation left a partial batch.
The change was undone, because it traded atomicity for disk space.

**Fix.** That gap is now closed: a replay first stops the rounds that have missed its record. From feature level 4, settling skips the nodes that are down, if each
bucket keeps a majority in each datacenter. It reads exactly the replicas that it has fenced. `QUORUM` would not do: a skipped node could return, be read in place of the
fenced replica that has a record, and then give that record its second acknowledgement.

Naming the replicas also fixed a stall that a review had suspected. With a replication factor above a node count of 4 or more, settling read at `ALL`, which is then unavailable.
The replay past a fence wrote at `ALL` too.

**Cost.** A batch that only the down node had stored is dropped whole if the outage exceeds `gc_grace_seconds`. Within that time its replay needs all replicas of each range
that was purged meanwhile, so a second outage leaves it partial until that one ends.

**What remains.** Without a majority in some datacenter, the running nodes cannot tell a batch that was begun at `LOCAL_QUORUM` there from none. Without the metadata quorum, a
leader cannot know all batch logs.

**Tests.** `BatchPurgeTest.RangesWhoseReplicasAreUpArePurgedWhileANodeIsDown`, `PurgingContinuesWithMoreReplicasThanNodes`, `RoundsBesideADownNode*` and `RecordThatOnlyAStoppedNodeHas*`.
The last two replace a test that required the batch to be applied with `gc_grace_seconds = 0`, which only the stall had ensured.
`KnownIssueRangeWithoutAQuorumStopsPurgingEverywhere` is an expected failure.
