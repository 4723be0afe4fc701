# An increment after a successful deletion was lost

**Found by** an independent model that tested counters and batches.

**Symptom.** One client deleted a counter at `QUORUM` and incremented it at `LOCAL_ONE`: 24 to 99 of 1,500 increments were lost without a fault. With the levels swapped, 35 were. In a datacenter that was cut off, 200 of 200 increments at `LOCAL_QUORUM` were.

**Cause.** The leader's read did not intersect the deletion's replicas, so it continued a group under a tombstone that it lacked.

**Fix.** Deletions, and batches that contain one, are written at `EACH_QUORUM`, or at the requested level if that needs all replicas. A round reads at least at `LOCAL_QUORUM`.

**Cost.** An increment at `ONE` needs a majority of one datacenter, which is both replicas of two, and one more round trip. A cut link between datacenters stops deletions on both sides.

**Rejected.** A new group for a leader that is cut off: a later deletion elsewhere covers that group too. Raising increments to `QUORUM`: it would stop them in the smaller datacenter.

**Tests.** `CounterTest.IncrementFollowsADeletionAtAnyLevels`, `IsolatedNodeNeitherCountsNorDeletes` and `test_deletion_needs_every_datacenter_unlike_an_increment`. The seeds and the feature campaign now use all levels, and exempt none.
