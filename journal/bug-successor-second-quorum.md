# An empty successor formed a second quorum

**Found by** an independent model that tested recovery.

**Symptom.** Two of five nodes were cut off, and an empty node with the host id of one started beside the others, as after the rescheduling of a pod.
Both sides completed `QUORUM` requests for the same ranges. With successors of both nodes, acknowledged writes were lost.

**Cause.** The successor counted in write quorums at once, while the original still counted at the replicas that had not heard of it.

**Fix.** `AddressTracker::fence_predecessor()` runs before the node announces itself. It waits until the replicas that have not answered cannot
form a majority with the original, in any range, in total or in the datacenter. Only then does it claim the address, and it waits again until those have saved the
claim. Claiming first would stop both originals at the healing, with the writes that only they have. The file `identity` keeps the wait across a restart.

**Cost.** With three replicas, a successor at a new address does not start while a node that shares a range with it is down, unless that node is removed or
`accept-data-loss` is run. Its rebuild waited for the same nodes before.

**What remains.** A coordinator that was cut off with the original and is no replica of the range can count the original beside another replica, from the
healing until the next gossip. Excluding that needs the confirmation of every node of the cluster.

Two successors at new addresses wait for each other until `accept-data-loss` is run on one, which an independent model that tested membership found undocumented. They have
the same input as beside two originals that are cut off together, so the wait stays; `status` names the remedy.

**Tests.** `SuccessorTest.*`.
`TakeoverTest.CoordinatorWithoutReplicasStillAcceptsASupersededOriginal` shows the state of that coordinator.
