# The only node of a datacenter was not suspended

**Found by** a model that tested suspensions on real processes. No release had this bug.

**Symptom.** In datacenters of 2, 2 and 1 nodes, the last one was killed or drained. Another rebooted 25 s later and waited for `confirm-disks`, and 51 of 100 `QUORUM` reads failed.

**Cause.** The [exemption of a cut-off datacenter](../topology/partitioned-datacenter-is-suspended.md) covered a single dead machine, and nodes that had announced their stop.

**Fix.** It needs two nodes that have announced no stop. The evidence of a waiver does not depend on why a node was suspended.

**Rejected.** Ending the exemption once a rebooted node waits: the waiver must be on its disk before the reboot.

**Cost.** A cut-off datacenter of one node stops serving when its link returns, until it has resumed.

**Tests.** `SuspensionTest.OnlyNodeOfADatacenterIsSuspended`, `SuspensionTest.DrainedDatacenterIsSuspended`.
