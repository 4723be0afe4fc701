# Moving ranges between nodes

**Problem.** A write that was planned with the old placement must not complete after a new replica has copied
the range. The options were compared by reasoning and in the simulation, not by timing.

**Fencing at the coordinator.** The starting design had replicas reject requests with a stale placement version.
Since only replicas coordinate writes, it is enough that the coordinator compares the version after the write
and repeats it. That is one comparison and no bytes on the wire. The price is that each stage needs every node,
so a change waits while a node is down, and that a node declared dead must be refused by address.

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

**One transition at a time.** Concurrent transitions of disjoint ranges were left out. Nodes that join together
share one transition, which covers the common case.
