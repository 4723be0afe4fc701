# A rebuilt node relayed no writes until its next start

**Found by** a model that tested a cluster of 40 nodes.

**Symptom.** After a node's disk had been replaced, a peer that rebooted beside a dead replica or a broken link waited for `confirm-disks`. A restart of the rebuilt node prevented that.

**Cause.** `list_waivers` and the relay of a witness report tested `has_total_loss()`, which lasts for the process.

**Fix.** Both use `can_relay_writes`: no loss is left, and since the loss the node has observed that peer with a verified disk.

**Why no write is missed.** A rebuild copies data without logging it, so the relay cannot replay it. But take a write that the peer has acknowledged. If that was before the observation, the witnessed position includes it, and a disk without it is detected as old. Otherwise the write reaches the relay's new log, which replays it. For the same reason a waiver from before the loss is harmless.

**Rejected.** Testing only that the rebuild has ended. A node that was rolled back during the peer's suspension has an old position of that peer, and the later writes only as copies. It would verify an old disk.

**Test.** `test_reboot_ends_beside_a_broken_link_and_a_rebuilt_node`, `WaiverTest.RebuiltReplicaRelaysDeliveredWrites`, `WaiverTest.ReplicaThatWasRolledBackDuringTheSuspensionRelaysNoWrites`.
