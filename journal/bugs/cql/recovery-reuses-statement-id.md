# A column got the statement ids of one that a quorum recovery had lost

**Found by** a model that read the code. A simulated test confirmed the equal ids; it was not run with a driver.

**Symptom.** `recover-metadata-quorum` lost `ADD size bigint`, and `ADD size timestamp` followed. A statement with that column kept its id, so a client that had
prepared it before would encode and decode the earlier type.

**Cause.** The id covers the index of the column's type in the type history, which the recovery loses too.

**Fix.** From feature level 4, a recovery stores a nonce in the history. Each type that a name gets afterwards records it, and ids cover it.
A new id for every statement was rejected: all running clients would fail.

**Cost.** A statement with a lost column or table must be prepared again, even if that is created with the same types. After a recovery, the history has an entry for each new column.

**Test.** `QuorumRecoveryTest.LaterColumnDoesNotGetTheStatementIdOfALostOne`.
