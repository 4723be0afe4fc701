# Weak writes through an alias timed out in a datacenter without replicas

**Found by** an independent model that tested aliases.

**Symptom.** 80 of 80 writes at `ANY`, `ONE`, `TWO` and `THREE` timed out, without any fault.

**Cause.** The confirmation of the definition accepted only a local majority, or the write's own level if that was named a quorum.

**Fix.** The write and its confirmation use the [raised level](switch-loses-weak-write.md), which is `QUORUM` there. `THREE` of three replicas becomes `ALL`, so the leases needed no change.

**Cost.** None.

**Tests.** `WeakAliasWriteTest.SucceedsThroughADatacenterWithoutReplicas`.
