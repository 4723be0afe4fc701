# An isolated non-replica fails Node.js requests that bind a user type

**Found by** an independent model that tested clients.

**Symptom.** One of three nodes in a datacenter without replicas was cut off from its peers. Of 12 new statements of a Node.js client there, 5 failed with Unavailable, although their user type was never altered.

**Cause.** A non-replica [asks a replica for missed renames](../clients/batch-keeps-earlier-field-name.md#null-for-undefined) before it answers such a `PREPARE`.
The driver repeats a statement's first `PREPARE` on another node only after a socket error or a client timeout.

**Open.** No fix was attempted. The node cannot tell whether it has missed a `RENAME`, and an answer with the earlier field name can store null.

**Test.** `MissedRenameTest.KnownIssueIsolatedNodeFailsThePreparationOfAnUnalteredType` is an expected failure. It shows the node's answer, without the driver.
