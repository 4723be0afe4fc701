# The node that stopped first stayed suspended

**Found by** a model that tested suspensions on real processes. Release 0.4.0 has the bug only after 5 minutes.

**Symptom.** A cluster was stopped one node at a time, and one datacenter without most voters was started. Its node that had stopped first refused clients. With two replicas there, `LOCAL_QUORUM` failed.

**Cause.** The first stop looks like a [planned reboot](planned-reboot-is-not-suspended.md), so that node is suspended after 10 s. Its resumption needs the metadata quorum.

**Fix.** Two rules, because the third stop can be the last with a metadata quorum, and a node that stopped earlier does not learn of it:

- A draining node that has seen two others drain in the last 5 minutes ends their suspensions. It passes that entry on when it starts again.
- A drained node gets 5 minutes if its datacenter has other nodes, one or two replicas, and lacks most voters.

**Why no write is missed.** The entry is the one that the node itself commits if it has missed no transition, and it may crash right after that. It voids waivers, and permits nothing without verification.

| Rejected | Reason |
|---|---|
| Nodes resume among themselves, without the log | The voters elsewhere would still honor waivers and move ranges |
| End the suspension at the second stop | That stop may be a planned reboot, which needs its waiver |
| End suspensions of any age | Rebooting a rack would void the waivers for a node that is under repair |

**Cost.** In both cases no waiver covers the drained node for 5 minutes, as in release 0.4.0. Such a drain takes up to 1 s longer.

**Still open.** Nodes that crashed, or stopped over 5 minutes earlier, stay suspended, as does the first one if only the second starts with it. `SuspensionTest.KnownIssueDatacenter*` shows the long stop.

**Tests.** `SuspensionTest.FirstStoppedNodeServesWithoutMostVoters` and `DatacenterWithTwoReplicasStartsWithoutMostVoters`. `OneFurtherDrainKeepsASuspension` and `FurtherDrainsKeepTheSuspensionOfALongOutage` guard the last two rows.
