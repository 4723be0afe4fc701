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

**What the tests found.** The randomized Raft test (1,500 seeds of 5,000 steps) found a group without a leader
at seed 132: a server that had appended its own removal and restarted did not campaign, because the
configuration in its snapshot did not list it either. It now campaigns if any configuration from its commit
index on does. The cluster simulation found that rebuilding a damaged metadata file from the Raft snapshot
answered "keyspace does not exist" while the node was cut off; such a node now waits for the quorum. It also
found a lost quorum: to replace a voter, the leader went from three voters to two, one of which was up but had just
lost its Raft state. The leader now adds before it removes, and proposes no configuration without a responsive
majority.
