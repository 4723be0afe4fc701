# A cancelled replacement got a vote

**Found by** the simulation: seed 25598 at 21aa0b07.

**Symptom.** Of three nodes, one was dead. Its replacement was cancelled and stopped, and the dead node returned. The metadata log committed nothing again, and `status` named no missing node.

**Cause.** The leader planned the voters from the applied topology while the cancellation was in its log but uncommitted. It promoted the replacement, so four voters needed three
acknowledgements. The returned voter could not verify its Raft state without an answer of the removed node.

**Fix.** The leader adds a voter only when it has applied its whole log. The same condition for every change would be wrong: the removal of a stopped voter is what lets pending entries commit.

**Test.** `VoterHandoverTest.ReplacementGetsNoVoteAfterItsCancellation`.
