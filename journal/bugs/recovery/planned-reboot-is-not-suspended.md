# A planned reboot waited for a dead neighbor

**Found by** a model that tested a cluster of 40 nodes.

**Symptom.** A node got `SIGTERM` and rebooted, and a neighbor died 40 s later. The rebooted node asked for `confirm-disks`, and `QUORUM` reads failed for 11% of the keys on 12 nodes. After a power loss it served.

**Cause.** A drained node was suspended only after 5 minutes, so no neighbor saved a waiver with the writes of the third replica.

**Fix.** A drained node is suspended after 10 s, like any other. A drained process that keeps running does not resume, because the leader would suspend it again every 10 s.

**Why no write is missed.** The evidence is unchanged: the waiver and the log barrier do not depend on why or when a node was suspended.

**Rejected.** A marker of a clean stop on the disk: an older image has one too.

**Cost.** A restart of over 10 s takes two entries of the metadata log, and needs the metadata quorum.

**Test.** `test_planned_reboot_ends_beside_a_suspended_node`, `SuspensionTest.DrainedNodeStaysSuspendedUntilItsNextStart`.
