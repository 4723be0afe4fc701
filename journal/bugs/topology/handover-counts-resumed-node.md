# The handover counted a resumed node that had copied nothing

**Found by** an independent model that tested membership changes.

**Symptom.** A range moved from {A, B, L} to {A, B, X}. X was suspended, and the handover waited for B, which lacked writes. B stopped and X returned. The decommission
succeeded within 4 s, and the loss of A's disk then lost 5,090 of 10,000 `QUORUM` writes.

**Cause.** A resumption repeats only the present stage, and only the copy stage waited for lost spans. X counted as an active replica, which let B be suspended.
The rule for suspended gaining replicas was checked only at the end of the copy, and did not count a suspended replica that stays.

**Fix.** A node finishes the handover only without a lost or unverified span in a moving range, so an active replica is one with data. The leader calls
`check_copies_reach_quorum` at the end of both stages. If a gaining replica is suspended, or the range gets fewer replicas, that requires a majority of active new replicas,
in the datacenter and in total. It is a check of the proposer, because the meaning of a log entry cannot change.

**Cost.** The handover waits for a resumed or rebuilding replica of a moving range, and for a gaining replica that goes down if there are only two. `status` now includes why a
node's copy waits.

**Tests.** `SuspendedGainerTest.HandoverWaitsForTheCopyOfAResumedNode`, and `OnlyReplicaTest.HandoverKeepsTheRangeOfANodeThatLostItsCopy` for a disk that is lost after the copy.
