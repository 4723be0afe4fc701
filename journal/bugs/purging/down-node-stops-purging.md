# One down node stops purging everywhere (open)

**Found by** the model that designed [purging beside logged batches](../../design/logged-batches.md#batches-and-purging), as a cost of that design.

**Symptom.** Once a keyspace has a batch log, no horizon advances while one of its replicas is down. Deleted and expired data accumulates.

**Cause.** That node may have the only record of a batch, so settling reads all replicas.

**First failed attempt.** Settling fenced the running nodes and read at `QUORUM`. The other ranges were then purged, and the returning node's batches were dropped whole. But the gap of
[a returning disk](../batches/batch-on-returning-disk.md) then needs only a crash: with a settling that missed the down node, a directed simulation left a partial batch.
The change was undone, because it traded atomicity for disk space.

**Second failed attempt.** With that gap closed, settling skipped the nodes that were down, if each bucket kept a majority in each datacenter, and read exactly the replicas
that it had fenced. An independent model that tested purging then broke it on real processes, each time with the only record of a batch on the down node:

| Trigger | Result |
|---|---|
| `gc_grace_seconds` is raised after later deletions were purged | The replay returns the deleted rows |
| It is lowered during the replay | The rest of the batch is discarded |
| The batch's timestamps precede a deletion from before its arrival, which is purged during the outage | The replay returns the deleted rows |

`may_resurrect_rows()` uses the table's present grace period, and protects only the tombstones that are newer than the batch's arrival. This change was undone too,
because the stall costs only disk space.

The same check judges a record on a [returning disk](../batches/batch-on-returning-disk.md), so these defects remain there. A simulation shows the first; the other two are from reading.
Dropping every batch that a horizon has passed before its replay began might end them, but needs a durable record that a replay has begun. It was not tried.

**What was kept.** Settling names its replicas. With a replication factor above a node count of 4 or more, it read at `ALL`, which is then unavailable.
The replay past a fence wrote at `ALL` too.

**Tests.** `BatchPurgeTest.PurgingContinuesWithMoreReplicasThanNodes`. `RecordThatOnlyAStoppedNodeHasIsAppliedWholeOrNotAtAll` and
`RecordOnAStoppedNodeResurrectsNothingAfterTheGracePeriodIsRaised` fail with the second attempt. Expected to fail: `RangesWhoseReplicasAreUpArePurgedWhileANodeIsDown` and
`KnownIssueRecordOnAReturningDiskResurrectsRowsAfterTheGracePeriodIsRaised`.
