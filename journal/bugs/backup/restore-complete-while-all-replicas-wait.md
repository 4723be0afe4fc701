# A restore stayed complete while all replicas of lost rows waited

**Found by** an independent model that tested the [check for pending losses](restore-complete-before-accepted-loss.md).

**Symptom.** After a purge round, all two or three replicas of restored rows lost a core's directory. `check-restore` said `complete` while they waited for `accept-data-loss`.

**Cause.** `list_pending_losses` omitted every span with another replica, although that one may have lost the span too.

**Fix.** Each node reports all of its pending spans. The check counts the parts that all current replicas report, apart from dead ones that are being removed.
Their rebuild will have no intact source, and record the same loss. The request has an appended flag, so it needs no new protocol version: a node without it reports what it did before.

**Rejected.** Counting every pending span would fail the check during each ordinary rebuild.

**Cost.** During a rebuild, the response has about 20 bytes for each range of each table.

**Tests.** `TwoReplicaReceiptTest.PendingLossOfAllReplicasInvalidatesARestore` and `PendingLossBesideAnIntactReplicaLeavesARestoreComplete`.
