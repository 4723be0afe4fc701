# check-ready passed while the node refused all writes

**Found by** an independent model that tested the operator's tools.

**Symptom.** `check-ready` and `/ready` succeeded with a failing commit log, so a rolling restart went on.

**Cause.** They looked only at the state of the process, its recovery and its membership. The check dates from when a failed log write ended the process.

**Fix.** They fail on the storage problems that `status` and `check-safe-to-stop` know: a failing log, a full disk and a failing flush.

**Cost.** A Kubernetes service omits such a node as a contact point, although it serves reads.

**Test.** `StorageCommandTest.NodeKeepsRunningAfterAFailedLogWrite`.
