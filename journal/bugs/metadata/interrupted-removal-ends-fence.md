# An interrupted removal ended the wait of a moved node

**Found by** the model that fixed [interrupted removals](failed-removal-forks-log.md), which left this case open.

**Symptom.** A copy of a node waited for a member that was cut off with the original. The removal of that member passed its check, and its coordinator stopped. The copy served and voted, while the original still formed a quorum with the member.

**Cause.** The removal can need the vote of the moved node, so its announcement ended the whole wait. So did the join request of a successor or replacement.

**Fix.** An announcement makes the fence only *provisional*. The node starts Raft and gossip, but refuses requests for data, and the file `identity` keeps the wait. It serves once the member has saved its address, or its removal or replacement is committed.

While the earlier process could form a majority of the voters, the node sends and answers only vote requests whose first commit removes enough of those. It follows only a leader whose request it has accepted in this
process, because a leader from before could commit any entry with it. It verifies no restarted voter. No format changes.

Running Raft without gossip was rejected: as the leader, such a node would consider every member down, and could admit the replacement of a running one.

**Cost.** After an interrupted removal the node counts as up but does not serve, until the removal is repeated, the member returns, or `accept-data-loss` is run. Beside an empty successor, it also waits until that has claimed its address.

**What remains.** A committed removal of a node that still runs with the earlier process does not stop those two, which have the same input as before it.

**Tests.** `InterruptedFenceTest.*`, `ReusedAddressTest.UncommittedRemovalLetsNoMovedNodeServe`.
