# A new field returned a lost one after the quorum recovery of a 0.2.0 cluster

**Found by** an independent model that tested clients.

**Symptom.** A [quorum recovery](../metadata/lost-metadata-quorum.md) lost an added field. The next `ALTER TYPE ADD` succeeded without `allow_fields_after_recovery`, and its field had the lost one's values.

**Cause.** The check required a recovery in the log's history, which records them only from feature level 3. The lost nodes of the earlier release kept the level below that.

**Fix.** The check recognizes a recovery by the million table ids that it skips at every level. Skipped column ids alone would also match 1,024 dropped columns.

**Cost.** None, unless a cluster has created a million tables and dropped that many consecutive columns of one.

**Test.** `QuorumRecoveryTest.SkippedIdsIdentifyARecoveryThatTheHistoryLacks`.
