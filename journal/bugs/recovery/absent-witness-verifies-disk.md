# A witness that had been down verified a rolled-back disk

**Found by** a review of the documented exceptions, and reproduced by an independent model that tested recovery.

**Symptom.** Node 3 was down during `QUORUM` writes. Node 1 stopped, and node 2 restarted from an earlier disk beside node 3. Both served, and their
`QUORUM` reads missed the writes. If the lost change was a `DROP`, they used the dropped table.

**Cause.** Any one other replica verified a range, although one that was down can know nothing of that time.

**Fix.** While its disk is verified, a node saves which process of each witness is observing it. It forgets a witness that is down while another peer
answers. A process counts its own pauses. After a start, only a witness with the saved boot id and pause count verifies a range alone; otherwise every
quorum with the node needs a witness that has answered. An unverified process adds nothing to the saved set, so further restarts gain nothing. Such nodes
also coordinate no quorum writes, since their agreement on the schema proves nothing. `accept-data-loss` and the removal of the dead node end the wait.

That alone failed `test_quorum_moves_to_a_node_that_missed_writes`, in which one node is always up, but none throughout. So a replica that starts
while the node is down takes over the last observed position from a running witness, after all of that witness's logged writes. And a node that
stopped before the first table had no witnesses at all, so one that has run since before they shared a range counts too.

The simulation then showed that a restarted cluster waited for a full node that had dropped writes. Those writes are now
[copied from it](incomplete-witness-verifies-disk.md).

**Defects of that fix**, found before its release by an independent model that tested restarts, and by a review:

- Indirect probes keep a witness behind a broken link up, so the disk still named it, and it verified an old copy. A witness is now also saved as absent
  2 s after a failed observation. The cost: if the third replica then dies, a restart waits for it.
- An unverified node acknowledges writes, but saved no absences, with the same effect. It now saves them.
- A witness whose log stalled between the fence and the replay counted like a full one, although it had replayed nothing. The two now report different errors.
- One unverified range, such as one of two replicas beside a dead node, kept the node from saving any witness, so the second rolling restart stopped all
  keyspaces. The witnesses are now saved with the unverified spans, to which they do not apply.
- A file of version 1 has no pause counts, so a witness that had ever paused did not verify an upgraded node. Comparing only boot ids would accept a later
  pause too. Instead, the witness reports its last observation of the previous boot if it has not paused since.
- Of two equal datacenters, one that restarted as a whole waits for the other. Accepting its own witnesses was tried and undone. That covers the quorums of
  known tables, but an independent model that tested restarts showed a rolled-back schema losing a write, and stale `QUORUM` reads of a later keyspace.

**Rejected.** "The witness has observed an earlier boot": a second restart of the old disk satisfies it. "The witness is verified itself": so is one that
was paused or cut off for hours.

**What no fix can cover.** Run A: nodes 1 and 2 crash at time t, and node 2 returns intact. Run B: node 3 is cut off at t, nodes 1 and 2 acknowledge a
write, node 1 dies, and node 2 returns with its disk of time t. The disk of node 2 and all that node 3 has received are equal. Run A must serve, so run B
does. The same holds for a write that node 3 missed after its last observation, about a second.

That argument needs the two runs to be equal for node 3. With four or more members, a node that is cut off from all of them also loses peers that run A does not
explain. Such an isolation now counts as a pause. The cost: if every other member fails at once and one stays down, its ranges wait for it.

An independent model that tested under load found that the failures need not be simultaneous: with the other datacenter down, a restart of one node of two
leaves its peer W without any peer, so the node N waits. Ignoring peers that had been down before is not safe. In run C, the others stay down, and N
restarts. In run D, they were only cut off: W loses N, N reaches them and acknowledges a write, they die, and N returns with its earlier disk. That disk and
all that W has received are equal. An announced stop does not tell them apart either, since N can start in between, and acknowledges writes while unverified.
So the wait stays. `FourNodeWitnessTest.KnownIssueRestartOfTheOnlyReachablePeerWaits` is run C, and `WitnessThatLostItsOnlyReachablePeerVerifiesNoDisk`
is run D, whose read succeeds without the isolation rule.

The same model showed that a witness which was paused or isolated while the first shared table was created still verified a disk from before it. Its new run had
recorded its initial neighbors from outdated metadata, so the node looked like a new neighbor. After a pause or isolation, a witness now records them only once it
has caught up with the metadata log. Until then it has no new neighbors. Tests: `AbsentNewWitnessTest.*`.

A node that restarts alone cannot serve even at `ONE` for the same reason: its intact disk equals one from before a purge round, whose deleted rows
would return. It now names what it waits for, and obeys `accept-data-loss`.

**Open.** A rebuild waits for a dead replica even if three of five are intact. Copying from those three was tried and dropped. It finds every quorum write, but the absent replica's
cursors still count its other writes as delivered to the rebuilt node R. R's own repair mark keeps the pair from tracked reads, but the absent replica D also reports
watermarks to the others. If it replays a write that only D and R had to a third replica X, X believes that R has it. A tracked read of X, D and R then returns the write,
and a later read of R and the other two misses it. D would first have to learn of the rebuild and mark R, which no release does.

A full node that has missed a write serves no reads after a restart until it can store it. In one run it refused the write. In another it acknowledged it to a coordinator that
has since failed, and returns with a disk from a second earlier that is now full. Its disk and the witness's log are equal, and the second run must not serve.

**Cost.** After all three replicas were down at once, two no longer serve without the third or the operator. A restart with a backlog beside a dead peer takes up to 1 s longer.
The state file and two messages have
further fields, which earlier versions skip.

**Tests.** `FourNodeWitnessTest.*` and `WitnessTest.*`, of which `WitnessThatWasCutOffAtTheTimeOfTheCopyVerifiesNoDisk` is run B and an expected failure. The simulation's
`disk_rollback` now also restarts the old disk beside a peer that missed the last writes.
