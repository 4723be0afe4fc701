# A restore stayed complete until its loss was accepted

**Found by** an independent model that tested the [records of losses](restore-complete-after-data-loss.md).

**Symptom.** The only replica of restored rows lost a core's directory. `check-restore` said `complete` while that node waited for `accept-data-loss`.

**Cause.** A loss is recorded when its rebuild runs.

**Fix.** The check also asks each node for its lost spans that have no other replica. They count as later than every restore, as their record will.
A loss of all of several replicas is [not yet counted](restore-complete-while-all-replicas-wait.md).

**Rejected.** Failing the check during any rebuild: most have an intact source, and can take hours.

**Cost.** One more request to each node for each check (verb 246). Nodes of earlier releases report no such loss.

**Test.** `RestoreReceiptTest.LossOfTheOnlyReplicaInvalidatesARestoreBeforeItIsAccepted`.
