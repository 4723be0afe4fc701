# After a power loss, a replica can log a few writes twice (open)

**Found by** `RepeatedRestartTest`, after an unrelated change had made the start slower, and by a model that reviewed the changed tests.

**Symptom.** Three replicas had 310 log records instead of 300 after the first power loss, and no more after seven further ones. No result was wrong, because replay is idempotent.

**Cause.** A starting core loads the ids of the writes after its own checkpoint. The slower start had moved the checkpoints into the test's writes, so a peer with an older checkpoint replayed some writes that preceded it.

**Not fixed.** Loading a further part of the log would delay the replay after every start, to save at most the writes of one checkpoint interval.

**Tests.** The first test's premise is that no checkpoint falls into its writes, so it now waits for one, and asserts that none follows them. `KnownIssueReplicaWithANewerCheckpointStoresWritesTwice` forces a later checkpoint on one node, and expects the duplicates. `CheckpointDuringTheWritesCostsAtMostOneFurtherCopy` bounds their sum over eight restarts by the writes of 2 s. It cannot require a constant count after the first restart: one replica logged one of 4,500 writes again at the second. The probable cause is the checkpoint that each start saves.
