# A node with another sharding was admitted before it was refused

**Found by** an independent model that tested membership changes.

**Symptom.** A new node with another `sharding_ignore_msb` exited with the right message, but was a member. Its join never ended, and a cluster of one node lost
its metadata quorum.

**Cause.** The node compared the setting only after its admission.

**Fix.** The join request carries the value, and the leader refuses it. The node's own comparison remains for leaders of earlier releases. There is no cost.

**Test.** `TakeoverTest.NodeWithForeignDataOrAnotherShardingIsNotAdmitted`.
