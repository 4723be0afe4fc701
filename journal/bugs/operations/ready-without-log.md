# check-ready passed while the node refused all writes

**Found by** an independent model that tested the operator's tools.

**Symptom.** `check-ready` and `/ready` succeeded with a failing commit log, so a rolling restart went on.

**Cause.** They looked only at the state of the process, its recovery and its membership. The check dates from when a failed log write ended the process.

**Fix.** They fail while the commit log has an I/O error.

**Failed attempt.** They also failed on a full disk. The disks of a cluster fill together, so a Kubernetes service would have had no contact point for the reads that full nodes serve.
`check-safe-to-stop` counts full nodes.

**Cost.** A Kubernetes service omits such a node as a contact point, although it serves reads.

**Tests.** `StorageCommandTest.NodeKeepsRunningAfterAFailedLogWrite`, `test_full_node_stays_a_contact_point`.
