# One down node stops purging everywhere (open)

**Found by** the model that designed [purging beside logged batches](logged-batches.md#batches-and-purging), as a cost of that design.

**Symptom.** Once a keyspace has a batch log, no horizon advances while one of its replicas is down. Deleted and expired data accumulates.

**Cause.** That node may have the only record of a batch, so settling reads all replicas.

**Failed attempt.** Settling fenced the running nodes and read at `QUORUM`. The other ranges were then purged, and the returning node's batches were dropped whole. But the gap of
[a returning disk](bug-batch-on-returning-disk.md) then needs only a crash: with a settling that missed the down node, a directed simulation left a partial batch.
The change was undone, because it traded atomicity for disk space.

**Test.** Expected to fail: `BatchPurgeTest.RangesWhoseReplicasAreUpArePurgedWhileANodeIsDown`.
