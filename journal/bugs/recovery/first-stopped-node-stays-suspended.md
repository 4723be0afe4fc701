# The node that stopped first stayed suspended

**Found by** a model that tested suspensions on real processes. Release 0.4.0 has the bug only after 5 minutes.

**Symptom.** A cluster was stopped one node at a time, and one datacenter without most voters was started. Its node that had stopped first refused clients. With two replicas there, `LOCAL_QUORUM` failed.

**Cause.** The first stop looks like a [planned reboot](planned-reboot-is-not-suspended.md), so that node is suspended after 10 s. Its resumption needs the metadata quorum.

**Partial fix.** A drained node gets 5 minutes if its datacenter has other nodes, one or two replicas, and lacks most voters. So `LOCAL_QUORUM` no longer fails there.

**A fix that was undone.** In "Let the first node of a cluster's stop serve without most voters", a draining node that had seen two others drain in the last 5 minutes also ended their suspensions.
An independent model then stopped one of five nodes for repair, and rebooted the other four 25 s later. The resumption had voided their waivers, and only a verified node can save a new one.
So 55 to 62% of the `QUORUM` reads failed until an operator acted. That is worse than one node that refuses clients until most voters run. The rule also missed stops that were simultaneous.

| Rejected | Reason |
|---|---|
| Nodes resume among themselves, without the log | The voters elsewhere would still honor waivers and move ranges |
| End the suspension at the second stop | That stop may be a planned reboot, which needs its waiver |
| End suspensions of any age | Rebooting a rack would void the waivers for a node that is under repair |

**Cost.** No waiver covers such a drained node for 5 minutes, as in release 0.4.0.

**Still open.** Nodes that crashed, or stopped over 5 minutes earlier, stay suspended, as does the first one in any other datacenter. `SuspensionTest.KnownIssueDatacenter*` and `KnownIssueFirstStopped*` show that.

**Tests.** `SuspensionTest.DatacenterWithTwoReplicasStartsWithoutMostVoters`. `AllOtherNodesRebootSoonAfterAPlannedStop` has the case that the undone rule broke.
