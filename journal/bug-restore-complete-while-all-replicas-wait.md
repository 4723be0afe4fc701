# A restore stays complete while all replicas of lost rows wait

**Found by** an independent model that tested the [check for pending losses](bug-restore-complete-before-accepted-loss.md).

**Symptom.** After a purge round, all two or three replicas of restored rows lost a core's directory. `check-restore` said `complete` while they waited for `accept-data-loss`.

**Cause.** `list_pending_losses` omits every span with another replica, although that one may have lost the span too.

**Open.** No fix was tried. Each node would have to report all of its pending spans, and the check intersect them over the replicas of each range. Counting every pending span would fail the check during each ordinary rebuild.

**Test.** Expected failure: `TwoReplicaReceiptTest.KnownIssuePendingLossOfAllReplicasLeavesARestoreComplete`.
