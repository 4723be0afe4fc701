# A resumed restore skipped the segments of an emptied node

**Found by** an independent model that followed the leads of other testers.

**Symptom.** With one replica, a node lost its disk during a restore. After `accept-data-loss`, the repetition succeeded without 1,617 to 3,157 of 20,000 rows.

**Cause.** The checkpoint outlived the rows. The same happened within one command, if the loss was accepted while it retried.

**Fix.** The checkpoint's key includes the ids of the table's permanent losses, also the pending ones. A restore that ends with more losses than it began with fails.

**Cost.** Two requests to each node at the start and at the end. Any loss repeats the whole table.

**Test.** `SingleReplicaRestoreTest.ResumptionRepeatsTheSegmentsOfALostDisk` and `DiskLossDuringTheRestoreFailsIt`.
