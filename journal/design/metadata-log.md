# The metadata log

**Problem.** Up to 1,000 nodes need one order of schema and ring changes, must serve without a quorum, and may
return with an empty or old disk.

**Followers outside Raft.** Making every node a learner would have the leader send 10,000 heartbeats a second.
Instead the applied state is separate from the Raft server, and takes committed entries from either that
server or any peer. Gossip carries only the epoch.

**Whole-file persistence.** The Raft state is one file, replaced on each change and compacted every 32 entries.
Changes are rare, and this needs no second log format with its own torn-write cases.

**Exactly once.** A proposal is retried at whichever node leads, so the log may hold it twice. The state keeps
the last 256 outcomes by request id. A bounded table alone would apply a very late copy again, so each command
also names an epoch from before its first copy, and is ignored if outcomes after that epoch were evicted.

**Founding.** "The first seed founds a cluster if it finds none" makes a second cluster when that seed loses its
disk during an outage of the others. Requiring an answer from all seeds still leaves a window before the others
have saved their membership, so they record the id before the cluster exists.

**A rolled-back voter.** Log positions cannot show a forgotten vote. Each message therefore carries a count of
its sender's state changes, which the receiver saves before it acts. That costs one more file write per message
that follows a change.

At first the voters were asked only at the start. Followers send each other nothing, so a rollback passed if the leader was down then,
and the next restart exposed it. In one of 19,410 biased simulation seeds that restart coincided with the loss of another voter's disk, and the
group never had a quorum again. A node now also asks each voter that it has not heard, once that is up. Until then it votes with its old state:
waiting for all voters would let one dead node stop every restarted one. That [forked the log](../bugs/metadata/metadata-fork.md), so the rule is now stricter.

**What the tests found.** The randomized Raft test (1,500 seeds of 5,000 steps) found a group without a leader
at seed 132: a server that had appended its own removal and restarted did not campaign, because the
configuration in its snapshot did not list it either. It now campaigns if any configuration from its commit
index on does. The cluster simulation found that rebuilding a damaged metadata file from the Raft snapshot
answered "keyspace does not exist" while the node was cut off; such a node now waits for the quorum. It also
found a lost quorum: to replace a voter, the leader went from three voters to two, one of which was up but had just
lost its Raft state. The leader now adds before it removes, and proposes no configuration without a responsive
majority.

## Confirming a removal

A replica refuses a coordinator that lacks a `DROP`, but only if it has the `DROP` itself. Two stale replicas of three
acknowledged writes to the old table after the statement had succeeded. The options were compared by reasoning and fault tests.

| Option | Outcome |
|---|---|
| Wait for all replicas, as `TRUNCATE` [does](metadata-fence.md#writes-below-a-quorum) | One dead node of three blocks the statement. |
| Wait for a replica in every quorum, only in the statement that removes | A retried `DROP IF EXISTS` or the next `CREATE` succeeds while the first wait has timed out. |
| The same in every schema statement | No state, but `CREATE TABLE` in a keyspace with one replica fails whenever a node is down. |
| Record removals in the replicated state | Changes a format that old nodes must read, and they would not record them. |
| Each node derives removals from consecutive states, and saves them (chosen) | Exact, except across a snapshot. There the node [copies them from a peer](../bugs/schema/unconfirmed-keyspace-drop.md). |

Gossip needed no new field. Its schema version now means "on all cores", and its change count "also on disk". Drivers and the
agreement wait use the first, so a full node delays no statement; the confirmation uses the second.
