# A dropped keyspace's missed ranges were applied to a new one

**Found by** an independent model that tested membership changes.

**Symptom.** A node gained ranges while it was suspended. The keyspace was dropped, and created again with one replica. The node never became ready, and 142 of
1,000 reads of the new table failed.

**Cause.** A missed range names its keyspace, so it became a loss in the new tables, which had no other replica.

**Fix.** The resumption records no loss where the node is the only replica, since no range moves to a suspended node alone. With more replicas, the needless
copy is harmless. Erasing the ranges at `DROP KEYSPACE` would change the meaning of a log entry, and would miss a keyspace that is altered while it has no
table.

**Cost.** None.

**Test.** `SharedTransitionTest.MissedRangesAreNoLossInANewTableWithOneReplica` alters the empty keyspace, because a dropped name
can no longer be created again while one of its replicas is down.
