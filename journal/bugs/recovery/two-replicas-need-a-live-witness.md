# With two replicas, a waiver did not end the wait after a reboot

**Found by** a model that tested partial failures.

**Symptom.** A node rebooted beside the suspended other replica, and served no reads of their ranges, even at `ONE`.

**Cause.** `covers_span` needed one live replica, to compare the disk with its purge state.

**Fix.** Valid waivers for all other replicas suffice too, unless the node has recorded a total loss.

**Why no write is missed.** Each quorum includes a waived replica, and the disk has all writes that it acknowledged with one. No deleted row returns either. A purge round can reach a suspended node that runs, because its steps use the control lane. But it purges only tombstones that all replicas have. None is exchanged after the exclusion, so the disk with the waiver has them.

**Test.** `test_reboot_ends_beside_the_suspended_one_of_two_replicas`, `TwoReplicaWaiverTest.*`.
