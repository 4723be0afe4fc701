# A decommission left fewer nodes than the factor

**Found by** an independent model that tested membership changes.

**Symptom.** While a keyspace gained a datacenter, two of the first datacenter's three nodes were decommissioned. All `LOCAL_QUORUM` requests there failed
afterwards.

**Cause.** The check compared the total numbers of old and new replicas, so those of the new factor hid the missing ones.

**Fix.** For a keyspace that changes in the transition, `check_proposal` requires that the datacenter of a departing node keeps as many nodes as its new factor.

**Cost.** Such a decommission or removal is refused. A dead node can still be replaced, and the transition cancelled.

**Test.** `SharedTransitionTest.HigherFactorDoesNotAdmitADecommissionBelowTheFactor`.
