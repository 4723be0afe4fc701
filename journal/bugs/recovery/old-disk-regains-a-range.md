# An old disk that returned during a topology change revived deleted rows

**Found by** an independent model that tested replication, purging and topology changes.

**Symptom.** A node had an image from before it gave up some ranges. Their rows were deleted and purged, and a decommission gave the ranges back. The node finished its
copy, and restarted from the image while another node was still copying. `QUORUM` reads then returned 38 of 200 deleted rows, which spread to all replicas.

**Cause.** The comparison of purge states skips gained ranges, because the copy stage records them as damaged. The leader does not repeat that stage for a node that has
completed it. So the rebuild copied onto the old rows without a discard, and then learned the purge state, which hid them from later checks.

**Fix.** Where that comparison skips them, a disk that has lost data and lacks the plan of the transition records the gained ranges as damaged. It does not record the plan,
since a copy from before the stage's barrier must not count as the copy of that stage.

**Rejected.** Treating each loss in a gained range as damaged when the rebuild plans its jobs. Every failed round would discard the partial copies again, and a transition
that ends between the comparison and the plan would still escape.

**Test.** `RegainedRangeTest.OldDiskAfterTheCopyStageDropsPurgedRows`.
