# A batch replay aborted a node during an upgrade and a join

**Found by** an independent model that tested recovery.

**Symptom.** The one upgraded node among nodes of 0.1.0 aborted with "out of memory" while it replayed a logged batch and a new node was joining.

**Cause.** A replay prefers upgraded replicas as coordinators. The joining node was the only one, but it does not coordinate yet, so no target was left.
The error of that empty round was formatted from an empty `optional`.

**Fix.** Only current replicas are preferred, and a round with too few members fails as `unavailable`. The fix has no cost.

**Test.** `QuorumTest.GroupWithoutMembersFailsAsUnavailable`. The choice of the target needs nodes of 0.1.0, and has no unit test.
