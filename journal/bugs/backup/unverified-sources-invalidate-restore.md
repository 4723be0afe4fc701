# A rebuild from unverified replicas invalidates a restore

**Found by** an independent model that tested the [records of losses](restore-complete-after-data-loss.md).

**Symptom.** All nodes restarted, one with an empty disk. Every restored row existed, but `check-restore` reported the whole ring as missing.

**Cause.** A source that has not verified its disk reports a total loss, so the rebuild records a permanent one.

**Fix.** A rebuild now waits for [intact replicas](../recovery/lost-quorum-is-rebuilt-silently.md), so it waits for their verification. Such a source may turn out to be rolled back, so counting it as intact could hide a real loss.

**Test.** `TwoReplicaReceiptTest.RebuildBesideUnverifiedReplicasLeavesARestoreComplete`.
