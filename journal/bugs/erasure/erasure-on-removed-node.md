# Erasure on a decommissioned node reported a topology change

**Found by** an independent model that tested the operator's tools.

**Symptom.** After `decommission` had ended, `erase-deleted-data` on that node failed with "a topology change is in progress; wait for its end".

**Cause.** `discard_foreign_data` gave one message for every node without stable ranges, which includes a removed one.

**Fix.** A removed node says to stop it and empty its data directory. It cannot erase, because it receives no deletions. There is no cost.

**Test.** `test_erasure_on_a_decommissioned_node_names_the_remedy`.
