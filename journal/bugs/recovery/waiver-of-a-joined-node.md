# The waiver of a joined node came too late or too early

**Found by** the [40-node campaign](../../measurements/production-events.md) (the wait), and by reading the code for its fix (the stale read).

**Symptoms.** A node joins beside a dead replica, and the third replica of a range loses its disk before its first comparison with the joined node.

- If the joined node had asked for the third replica's writes *after* that one had marked it for the comparison, the rebuild waited for the dead node.
- If it had asked *before*, the rebuild omitted the dead node. A `QUORUM` read then missed a write that only the third and the dead replica had had.

**Cause.** A joining node streamed each range only from the replica that gave it up. That preserves every quorum, but a waiver claims more: that the node has all writes of each other replica.
Those replicas had no pending record for a new node, so they confirmed a delivery that had never happened.

**Fix.** A gaining node treats the replica that gives up the range like any other source: the other replicas confirm that it has their data, or are compared row by row.
The mark for the first comparison then has its own cause, `new_partner`, which does not delay a waiver.

**Rejected.** Ignoring every repair mark for a waiver: a mark also stands for rows that a rebuild has copied from the node that is now dead. Ignoring only the new cause, without the
complete copy, would have turned each wait into the stale read.

**Costs.** One more request for each pair of sources. If the giving replica is behind another, the join compares their rows before it ends, which it did afterwards before.
The cause is not saved, so after a restart a waiver waits for the comparison again. It also waits if the join has copied single rows.

**Tests.** `NewPartnerWaiverTest`, and the planted bug `new_replica_copies_only_its_predecessor`.
