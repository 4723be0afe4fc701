# check-restore forgot an outdated or a corrupt snapshot

**Found by** an independent model that tested the operator's tools, from reading; tests confirmed both cases.

**Symptom.** A table was `complete` once the node that had restored an outdated snapshot was down or had lost its disk. So was a table from a corrupt snapshot,
once an intact copy of it was restored into another table.

**Cause.** Only the restoring node had the receipt, and a receipt had one `is_intact` for all of its targets.

**Fix.** Up to four other nodes store a copy of each receipt, and no table is complete while a node does not answer. Intact and corrupt restores of a snapshot have separate receipts.

**Rejected.** A copy on every node, whose size grows with the square of the cluster's. The loss of all five holders still loses a receipt.

**Failed attempt.** At first the copies also counted as restored. An independent model that tested restores then lost the only replica of restored ranges, and the table stayed `complete`.
A copy now counts only towards the outdated snapshots.

A loss of ranges that another node had restored was [another bug](restore-complete-after-data-loss.md).

**Cost.** `check-restore` fails while any node is down. The restores of a node that has lost its disk or left count as missing.

**Tests.** `PurgeBetweenSnapshotsTest.OutdatedSnapshotCountsAfterTheLossOfItsNode`; `RestoreTest.IntactCopyInAnotherTableDoesNotCompleteADamagedRestore`; `RestoreReceiptTest.*`.
