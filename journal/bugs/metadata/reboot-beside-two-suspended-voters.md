# A reboot beside two suspended voters lost the metadata quorum

**Found by** a model that tested restarts.

**Symptom.** Two of five nodes were suspended, and a third rebooted. Half of the keys that had a quorum could not be read.

**Cause.** Its waivers need the metadata quorum, which needs its vote. A rebooted voter of five needs answers from three others, and two were alive.

**Fix.** If only three voters remain besides the suspended ones, the leader removes the latter at once, one in each entry. They get votes again when they return.

**Why no write is missed.** These are ordinary changes of the Raft configuration. `has_enough_answers` and the log barrier are unchanged.

**Still open.** The votes stay if one rack would get two of the three. Otherwise the loss of that rack would end the metadata quorum even after the suspended nodes had returned, and they could not resume.

**Test.** `test_reboot_ends_beside_two_suspended_nodes`, `SuspensionTest.NodeRebootsBesideTwoSuspendedVoters`, `VoterPolicyTest.TwoSuspendedVoters*`.
