# A restore stayed complete after the loss of its rows

**Found by** the model that fixed [lost receipts](lost-restore-receipts.md).

**Symptom.** All replicas of a restored range lost their disks. Another node had the receipt, so `check-restore` still said `complete`.

**Cause.** Nothing related a receipt to a later loss.

**Fix.** A restore writes to all replicas, so its rows survive while one is intact. A node that rebuilds a span without an intact source records that under a random id.
`accept-data-loss` is not the criterion, since two empty replicas rebuild from each other without it. The record is in the purge state, which every later replica merges.
A receipt lists the ids that preceded its restore, so no clocks are compared. Any other loss in its snapshot's ranges makes it count as missing.

Rejected: a message that deletes receipts, which a node that is down would miss.

**Cost.** `restores` has version 4. One more request to each node before a restore and for each check. The records take about 20 bytes per span and keyspace, and are never removed.
A source that has not verified its disk counts as not intact, so a rebuild beside only such sources needlessly makes a table `incomplete`.
A rebuild does not wait for a full disk to save the record; a crash before the retry succeeds loses it.

**Tests.** `RestoreReceiptTest.DataLossInvalidatesTheRestoreThroughAnotherNode` and `TwoReplicaReceiptTest.OnlyTheLossOfAllReplicasInvalidatesARestore`.
