# A change of the core count failed with the space that it had asked for

**Found by** a tester, on real processes.

**Symptom.** The node retired its stores and exited with "less than the reserve is available". It then started with no core count.

**Cause.** The new stores refused the copied log records below their reserve, which the check at the start does not include.

**Fix.** The stores do not enforce the reserve during the import, which frees the old stores.

**Test.** `test_core_count_changes_with_the_space_that_the_node_asks_for`.
