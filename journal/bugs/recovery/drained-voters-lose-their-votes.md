# Three of five nodes did not serve after a slow stop of the cluster

**Found by** a model that tested suspensions on real processes. No release had this bug.

**Symptom.** Five nodes were stopped 16 s apart, and the first three were started. Two stayed suspended, so `QUORUM` reads failed. A whole datacenter that was started first served no `LOCAL_QUORUM` either.

**Cause.** Those two had been [suspended](planned-reboot-is-not-suspended.md), and had [lost their votes](../metadata/reboot-beside-two-suspended-voters.md). Their resumption needed two of the other three.

**Fix.** Beside another absent node, a drained one is suspended only after 5 minutes, as in release 0.4.0. A suspended voter that has announced its stop keeps its vote, unless another node can take it. Both rules only omit entries of the metadata log.

The 5 minutes also apply below feature level 6, because a drained process of 0.4.0 ends its suspension. That was found by reading the code, and has no test.

**Cost.** For those 5 minutes no waiver covers the drained node. A node that reboots beside two suspended voters, of which one was drained, waits for one of them.

The node that stopped first needed [a further fix](first-stopped-node-stays-suspended.md).

**Tests.** `SuspensionTest.FirstThreeOfFiveStoppedNodesServeAfterTheirStart`, `SuspensionTest.DatacenterServesAloneAfterASlowStopOfTheCluster`.
