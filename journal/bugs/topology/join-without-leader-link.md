# A node without a link to the leader was not admitted

**Found by** an independent model that tested membership.

**Symptom.** A new node that reached all voters except the metadata leader waited without end.

**Cause.** Only the leader admits nodes, and followers did not forward the request.

**Fix.** Once a voter has been unreachable, the node asks the others to forward it. Copying ranges still needs direct links.

**Test.** `TakeoverTest.NodeWithoutALinkToTheLeaderIsAdmitted`.
