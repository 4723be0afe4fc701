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

**A coordinator that was cut off with the original** still counted it beside another replica, from the healing until the next gossip. That needs a scan by a node
that is no replica, or more than three replicas. In the simulation, `QUORUM` reads of five replicas missed an acknowledged write for about 100 ms.

Every quorum with the original includes a node that has saved the claim. Ahead of a response on a data lane, a node now sends the address versions that the connection has not carried. A core that lacks one bans that
member until its own metadata has the address, and a read retracts an answer that the member has already given. A write that the original has acknowledged by then counts as one on a disk that is lost afterwards.

Rejected: the confirmation of every node of the cluster, because any dead node would block every move; refusing requests with another digest of the claims, which would fail requests during ordinary moves; connecting
to the new address at once, because core 0 must be the last to accept it. The cost is one message for each connection and move. A coordinator of an earlier release ignores it.

Two successors at new addresses wait for each other until `accept-data-loss` is run on one, which an independent model that tested membership found undocumented. They have
the same input as beside two originals that are cut off together, so the wait stays; `status` names the remedy.

**Tests.** `SuccessorTest.*`.
For that coordinator: `SupersededQuorumTest.*`.
