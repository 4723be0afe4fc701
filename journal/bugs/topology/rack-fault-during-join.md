# A rack fault during a join failed QUORUM writes

**Found by** a model that tested a cluster of 40 nodes.

**Symptom.** Six nodes joined, and the link between two racks failed. On 12 nodes, 5% of the writes timed out with "QUORUM requires 5 replicas, but 4 answered".

**Cause.** A new group takes over all three replicas of a range. `JointQuorumPlanner` expressed both majorities as one count, five of six.

**Fix.** A write has separate groups for the two placements. A replica of both counts in both.

**Why no write is missed.** A write succeeds exactly when it has its consistency level in each placement. That is all that the stages assume, and the single count only implied it.

**Rejected.** Four of six: those can be one old replica and three new ones, while reads use only the old ones.

**Still open.** Reads of the handover keep the single count, because `ReadRound` chooses and hedges replicas by one group each. That stage is short.

**Test.** `JointQuorumTest.*`.
