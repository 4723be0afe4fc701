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

**Decommissions and replication changes share it too.** They can give a node a range that the first plan did not, so they
restart the copy with a new plan epoch, as a removal does. Two things were not obvious:

- Every node applies the log by itself, so an old entry type cannot get a new meaning: an old version would refuse what a new
  one applies. The extension is a new entry type, proposed only after every node has confirmed that it can decode it.
- Three of five voters can now leave at the same moment. The handover therefore ends only when at most one leaving node votes.

The test with a real driver then failed in 3 of 36 runs, with a few timeouts and one `Unavailable`; 8,000 simulated seeds had
passed, since they allow errors. Each gaining node fences each source twice, and both sides close their connection. That used up a
write's four retries, and a connection that was closed before its handshake counted as a failed attempt, with a back-off. With 32
retries during a transition and no back-off in that case, it passed 90 of 90 (and another 90 with 64 retries).

**A copy that copied nothing.** The topology fault test once returned a stale QUORUM read, 125 ms after a suspended node
had resumed. The first guesses were wrong: a lost repair mark, a tracked read, and a stale row cache. Reading each replica
alone directly after the decommission showed whole spans missing on the new replicas in 7 of 9 runs. While a replica is
suspended, rows are copied in the mode `pull_complete`, which `is_writing()` did not list, so the copy only compared and
then succeeded. Spans that were streamed as files were intact. The repair between new partners filled the gap within
seconds, so every test that checked the final state passed, as did 100,000 seeds. The new unit test isolates all nodes
when the copy stage ends.

**Old writes during the copy.** With cold keys, one of 2,500 seeds lost a row that a read had returned. A timed-out write from
before a join was on one replica. The new node copied from its predecessor, and a read repair then put the write on that
predecessor, in a record that did not name the new node, so the handover did not deliver it. A replay or a delayed write
has the same effect. Repairing to the joint replicas closes only the first case, so the receiver of any write now adds the
gaining replicas that it does not name. That first made the new node pass such a write on, and each receiver added it
again: topology seeds replayed 1.9 times as many writes, and two with five replicas ran into their time limit. A
replayed copy now ends at the new node, which cut the replays of 200 such seeds from 1,327,000 to 668,000.

**A broken link to the leader.** The failure detector probes indirectly, so such a node is up and cannot be suspended, and
each barrier waited for it. Moving the leadership fails with a second broken link. The leader now repeats a failed request
through a random node, and a node sends its own changes through a voter. Relaying data was left out. Letting replicas that
stay skip their wait for each other in the handover was rejected on paper: when the factor grows from 3 to 5, a delayed write
on two old replicas needs the third.

**A new core count.** Opening the old stores as `Store`s was rejected, because those are never destroyed and compact in
the background. They are read through the same export as streaming, with a token filter. Copying the whole retained log
would keep every backlog, but a flushed record may lie under a tombstone that was purged since, so only unflushed
records are copied. Two cores to one, 1.6 GB, three nodes at once on one disk: 15 s.

**Late writes of the old placement (seed 228).** The comparison between an old and a new replica was meant to cover every write that does not
name the new one. But it runs once, and such a write can arrive later: an isolated node accepted one, was suspended, and replayed it 12 s after the
transition. Its receiver had nothing pending for the new replica, so one tracked read returned the write and the next did not. The tests of the
following fixes fail without them, except that the last has none:

- A replay carries the sender's repair marks for the owners that its writes do not name. Naming them in the write instead was rejected on paper: a
  replayed record omits the replicas that it came through, so it would circle among them while the marks last.
- The comparison starts after the handover, when the active replicas have delivered their old writes.
- A read repair during the handover left out replicas that did not count for the read.
- A write that is logged again for new owners names the old ones too.

**A broken link between two replicas** still stalls a transition. Two ways to complete it were rejected on paper. Suspending one end takes a healthy
node out of service, and it resumes at once. Letting the handover end when each receiver has heard from enough holders needs a count across nodes, and
does not help the copy, which must fence the replica that may hold the only copy of a write at `ONE`. A test of three operations and six links showed
that only the handover named the link, and that cancelling and healing work.

A third way was rejected on paper: with an unchanged factor, two replicas that both stay need not wait for each other to keep a quorum. A cursor covers all ranges of a pair, though,
and the wait must remain if either gives up one of them, because a former replica drops its backlog. The rule would therefore end only some of these stalls.

## Votes of departing nodes

Two of 100,000 seeds lost the metadata quorum to a single disk loss. Wrong guess: that both had one cause.

- In seed 96504 the only successor of a decommissioned voter was suspended. The change ended with two voters.
- In seed 93461 two joining nodes had taken the votes of two leaving ones, and a cancellation removed both.

| Option | Outcome |
|---|---|
| Remove the vote before the node | Not enough: two voters are as fragile as two and a stopped third. |
| Wait in the cleanup until a successor has caught up | A dead successor could never be removed, since the cleanup admits no other change. |
| Wait in the handover | The decommission no longer proceeds while one node is down, and a cancellation can still remove the successor. |
| Give the vote to the node that is down (chosen) | Raft needs no catch-up for safety, and the node can vote as soon as it returns. |

So the cleanup ends when the votes have moved, and it starts only if the remaining nodes that are up could be a quorum. That
replaced the rule that at most one leaving node votes. A joining node now takes only the third vote, beside two other
nodes: before, one node with two joining ones could lose its quorum to a cancellation alone.

## A suspended gainer with two replicas

A biased seed lost a write that had been acknowledged at `ALL` to one wiped disk. With two replicas, a decommission had
proceeded without the node that gained the range: half of the new replicas intersect every quorum, which is enough for
reads, but they are no quorum. The copy now ends only if a majority of the new replicas has the range. The leader checks
that before it proposes, because a new rule in the state machine would make old and new versions apply the log differently.

## What a returning node discards

In seed 1402, a node missed a decommission, returned with an intact disk, and reported that it was older than the purge
horizon. Another node was replaced before it had copied anything, and two spans waited for `accept-data-loss`.

Wrong guess: a purge round had run without the node. None can while it is a replica. It had gained one token, whose earlier
rounds it had had no part in, and the decommission had joined that token to a ring range that it had always held. The
comparison of purge states marked the whole ring range as damaged, with two undelivered writes in it. With both other
replicas intact, the range would have been discarded, and any write that only this node had would have been lost. The
comparison now marks exactly the tokens whose epoch is behind.

A gained range could wait in the same way, if the node still had rows from an earlier time as its replica. After the
resumption, those cannot be told from writes that it acknowledged together with the lost node.

| Option | Outcome |
|---|---|
| Always discard a gained range when its copy starts | Can lose a `QUORUM` write of this node and the lost one, if the third replica's backlog was dropped |
| Discard before the resumption, and treat the range as undamaged | The node must first fetch the purge fence, or it could admit an old replay afterwards. Its resumption would wait for the other replicas |
| Discard before the resumption, and again under the usual conditions when the copy starts (chosen) | The comparison with an intact replica then sees only writes since the resumption, which catch-up delivers |

The first discard must not be repeated after a crash, so `recovery_state` has its placement epoch as an appended member.
