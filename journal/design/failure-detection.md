# Failure detection

**Problem.** Traffic per node must not grow with the cluster, and a false `DOWN` moves client traffic.

**Fixed neighbors instead of random targets.** SWIM probes a random member. Over TCP, each node would in time
connect to all others. Here a node has six neighbors, spread around the ids ([cluster-size.md](cluster-size.md)), and skips those that
are down. News is forwarded to the neighbors at once, and a digest in each probe repairs what was missed. In
the simulation an idle node of a 100-node cluster sends 21 frames a second, and no more than in a 20-node
cluster. The estimate was 11: it left out the pings of the RPC layer.

In one simulated run of 1,000 nodes without storage, a schema version was known everywhere after 0.06 s and a dead
node was down everywhere after 3.4 s. The simulation does not charge for CPU time, so these are lower bounds.

**No "dead" message.** A node that was isolated believes that all others are dead. If it could gossip that,
healing would mark the whole cluster down. Only suspicions are gossiped, and each node runs its own timer from
when it hears one, so the suspect always has 2 s to refute it. The timer counts probe periods and not time, so
a paused process expires nothing when it resumes.
