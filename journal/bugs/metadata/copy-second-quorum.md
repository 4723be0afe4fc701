# A copied data directory formed a second quorum

**Found by** the design of [address changes](../../design/address-changes.md), which accepted it, and shown by an independent model that tested recovery.

**Symptom.** A partition separated nodes 1 and 2 from node 3, beside which a copy of node 2 started. Both sides completed `QUORUM` writes and created a table. After the
healing, each table had the rows of the other.

**Cause.** A moved node needed the answer of only one member.

**Fix.** It now waits like an [empty successor](successor-second-quorum.md), also for the voters, before it votes or serves. Two rules keep ordinary moves working:

- It claims its address first, because nodes that have all moved find each other only by their claims.
- It [votes](interrupted-removal-ends-fence.md) for the succession or removal of a member that it waits for. Otherwise a StatefulSet that lost one volume would never start.

A third rule omitted the wait if a peer had seen the earlier process drain. It was unsafe, because that process can restart behind the partition, and is removed.

**What remains.** Second processes of two cut-off members confirm each other; every node on their side has the same input as when both have crashed and moved.
That run must serve, or no cluster could move as a whole. An isolated original still serves `ONE`, because it has the same input as an isolated node without a copy.

**Cost.** A node that moves, even after a drain, does not start while a neighbor is down, until that node is removed or `accept-data-loss` is run.

**A regression of the fix,** found by an independent model that tested membership: `remove-node` was refused because the moved node was down, and that node waited for the
removal. Before it refuses, the command now names the dead nodes to the members that count as down, and waits up to 15 s for those that answer.

**Tests.** `AddressChangeTest.CopyWaitsForAPeerThatFormsAQuorumWithTheOriginal`, `CopyOfADrainedNodeWaitsForAnUnreachablePeer`, and the simulation's `disk_clone`, which now also starts a copy in a partition.
`IndistinguishableStartTest.*` and `SupersededNodeTest.*` show what remains.
For the regression: `ReusedAddressTest.RemovalReleasesAMovedNodeThatWaitsForTheDeadOne`.
