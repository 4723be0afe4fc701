# A failed commit log write ended the process

**Found by** a model that listed the documented exits.

**Symptom.** One I/O error stopped the node, including its reads.

**Cause.** A later sync does not make a failed write durable, so the log exited and left the batch to recovery.

**Fix.** The log writes the whole batch again, synced, until that succeeds. Its sectors hold no earlier batch, and it is neither acknowledged nor visible
before then. Other writes are refused meanwhile, and `status` says why.

**Rejected.** Failing the batch: a restart may replay it, and later records must follow its numbers.

**Cost.** The queued writes, and reads that wait for them, time out as on a stalled disk. A node with a dead disk now stays up until an operator stops it.

**Tests.** `CommitLogTest.FailedWriteIsAcknowledgedAndVisibleOnlyAfterItsDurableRepetition`, `StorageCommandTest.NodeKeepsRunningAfterAFailedLogWrite`.
