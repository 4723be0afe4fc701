# check-safe-to-stop missed three faults of the remaining nodes

**Found by** an independent model that tested the operator's tools.

**Symptom.** An approved stop ended the quorum if a peer's disk completed no write, if its metadata could not be saved, or if the two peers did not reach each other.

**Cause.** A node reported only errors of its commit log and its flushes. The check tested only the links of the stopping node.

**Fix.** A replica does not count once one write of its log has lasted 5 s. Time in the queue is excluded, so load alone does not reach that.
A voter does not count while a save of its metadata fails or lasts as long. A failure expires, because one save at the start is not repeated.
The remaining nodes ping each other, since indirect probes hide a broken link from the failure detector. A node counts only if it reaches a majority of the group.
`check-ready` is unchanged: disks that stall together would leave clients without contact points.

**Limits.** A disk fault shows only after a write has met it. A node of an earlier release reports none of the three.

**Cost.** `status` and the check need a second round trip, with a ping in each direction between the peers that share a range. A broken link delays them by 1 s.

**Tests.** `StorageCommandTest.NoStopIsSafeBeside*`. `FiveReplicaStopTest.OneBrokenLinkLeavesAQuorum` covers a stop that must stay safe.
