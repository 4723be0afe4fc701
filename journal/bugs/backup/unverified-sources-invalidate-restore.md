# A rebuild from unverified replicas invalidates a restore

**Found by** an independent model that tested the [records of losses](restore-complete-after-data-loss.md).

**Symptom.** All nodes restarted, one with an empty disk. Every restored row existed, but `check-restore` reported the whole ring as missing.

**Cause.** A source that has not verified its disk reports a total loss, so the rebuild records a permanent one.

**Open.** No fix was tried. Such a source may turn out to be rolled back, so counting it as intact could hide a real loss. Waiting for its verification would add a wait to every rebuild, and the merge of purge states cannot withdraw a record.

**Test.** Expected failure: `TwoReplicaReceiptTest.KnownIssueRebuildFromUnverifiedReplicasInvalidatesARestore`.
