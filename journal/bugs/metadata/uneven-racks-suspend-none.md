# Uneven racks turned suspension off

**Found by** two models, which tested restarts and topology changes.

**Symptom.** With racks of 3, 1 and 1 nodes, or 4, 1 and 1, a dead node was never suspended, so a rebooted neighbor waited for it.

**Cause.** Suspension needed five voters, and such racks get three.

**Fix.** It needs five nodes in the ring. The evidence of a waiver does not depend on the number of voters: transitions already suspend at any size.

**Still open.** If the dead node is the only one of its rack, its vote cannot move. Another voter that reboots then waits for it.

**Test.** `test_five_nodes_in_uneven_racks_suspend_a_dead_one`.
