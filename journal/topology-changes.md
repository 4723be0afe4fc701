# Moving ranges between nodes

**Problem.** A write that was planned with the old placement must not complete after a new replica has copied
the range. The options were compared by reasoning and in the simulation, not by timing.

**Fencing at the coordinator.** The starting design had replicas reject requests with a stale placement version.
Since only replicas coordinate writes, it is enough that the coordinator compares the version after the write
and repeats it. That is one comparison and no bytes on the wire. The price is that each stage needs every node that
can still coordinate, so one that is down or declared dead must be refused by address.

**Three stages, not two.** Reading from both placements from the start would need no handover, but a new replica
has no data then: every read would mismatch, or would need all old replicas. Switching reads straight from old to
new loses monotonic reads, because a write that timed out may be on two old replicas, be returned, and be on no
quorum of the new ones. So reads use both sets briefly, until catch-up has delivered what each replica holds.

**Streaming is recovery.** A gained range is recorded as a damaged loss. That reuses the durable progress, the
fence, the copy from all replicas, and the discard that keeps a range which moves away and back from resurrecting
rows.

**What the tests can see.** Without the joint quorum the simulation fails at seed 62. Without the copy it found
nothing in 45 s of seeds, probably because the repair between each new pair of replicas moves its little data in
time. `TransitionTest` cuts the network when the copy stage ends, and fails without it.

**Found in 95,000 seeds.** At first only the requests of a removed node were refused. One seed did not converge: a
write that such a node coordinated reached the remaining old replicas but not the new one. Now its answers are
refused too. Two seeds timed out on a slow network, because spans were copied one at a time and a change of the
replication factor pulled everything twice.

**Down nodes.** At first every stage needed every node, so the second failure of a week blocked the repair of the
first. A replica-side check of the placement version would let a stage skip a node, but costs every write some bytes
and a comparison. Nodes that are being removed were already refused by address, so a down node is now *suspended* in
the same way, which costs requests nothing. Two guesses were wrong:

- "Any minority can be skipped." A node that gives up a range may hold the only copy of a write at `ONE`, and may not
  replay it later, because it no longer learns that range's purge fences. Handing it back would need purge rounds to
  wait for the node, and a push protocol. Such a node is waited for instead, which affects joins but no replacement.
- "Three of four is the joint quorum." With a dead node and its replacement, that needs the replacement for every
  write, although the two that stay are a quorum of both placements. The planner now counts only them if that leaves
  at least as much slack.

**One transition at a time, shared.** Concurrent transitions of disjoint ranges were left out: with 12 tokens, almost
no two nodes of a 40-node cluster have disjoint ranges. A further node in the next ring only takes ranges from the
others, so joins and replacements enter the running transition without invalidating a copy. With three nodes joining
three, all replicas of a range can change at once, and 5 reads of a test found no replica between the moments at which
two nodes learned of the cleanup. A former replica now forwards again if its placement is newer than the sender's.

**A new core count.** Opening the old stores as `Store`s was rejected, because those are never destroyed and compact in
the background. They are read through the same export as streaming, with a token filter. Copying the whole retained log
would keep every backlog, but a flushed record may lie under a tombstone that was purged since, so only unflushed
records are copied. Two cores to one, 1.6 GB, three nodes at once on one disk: 15 s.
