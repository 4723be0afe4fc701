# Dead and suspended replicas were not counted together

**Found by** an independent model that tested membership changes.

**Symptom.** With `{'dc1': 2, 'dc2': 1}`, writes were on a1 and b. While a1 was down with an intact disk, b was replaced or removed. The operation succeeded, and 164 of 540
`QUORUM` reads returned no row.

**Cause.** A suspension required half of the replicas in the suspended node's datacenter, on the assumption that this implies half of all. A dead replica in another
datacenter breaks that, so the new replica copied from a2 alone.

**Fix.** `intersects_quorums_of` counts the replicas that have the data, in the absent node's datacenter and in total. A gaining replica asks it before it copies,
the leader before it ends a stage, and `remove-node` and `decommission` before they start. Adding the rule to `find_reason_to_wait`, as suggested, was rejected: the metadata
log applies that function, so two versions would diverge.

**Cost.** Such a removal is refused, and a replacement waits for the node that is down.

**Test.** `SourceQuorumTest.DeadAndSuspendedReplicasOfTwoDatacentersCountTogether`.
