# A late repair stored rows on a former replica

**Found by** a model whose unrelated change shifted the timing of `MembershipTest.DecommissionAndReplicationChangeShareAJoin`.

**Symptom.** After the cleanup, a node stored a row of a range that it had given up. No deletion would ever reach that row.

**Cause.** A step of a repair compared during the handover, while a write was in flight, and stored the difference 80 ms after the discard.

**Fix.** `store_repaired_mutation` refuses a token that the node does not replicate. The repair fails, and its retry uses the new placement.

**Cost.** None.

**Test.** `UntrackedDataTest.FormerReplicaRefusesTheRowsOfALateRepair`.
