# A cut-off datacenter stopped serving when its link returned

**Found by** a model that tested partial failures.

**Symptom.** A datacenter of two nodes was cut off for 20 s, and served `LOCAL_QUORUM`. The link returned for 0.4 s. All its requests then failed for the whole second cut.

**Cause.** The leader had suspended both nodes. They learned of that when the link returned, and a resumption needs the metadata quorum.

**Fix.** The leader does not suspend a node if no node of its datacenter is up, and the unsuspended ones can be a local quorum. Fewer suspensions cannot lose a write.

**Rejected.** Never suspending down nodes that are a quorum of any range. One table with one replica would turn suspension off, and after any two deaths within 10 s each neighbor's reboot would need the operator. Refusing it in a transition too would stall every topology change beside a dead datacenter, even for keyspaces that have no replica there. Both cases stay open.

**Cost.** A small datacenter that is really dead gets no waivers. A node that reboots elsewhere waits if it needs one of those replicas, as beside a larger datacenter.

**Test.** `SuspensionTest.PartitionedDatacenterServesWhileItsLinkFlaps`, `SuspensionTest.DatacenterWithoutReplicasIsSuspended`.
