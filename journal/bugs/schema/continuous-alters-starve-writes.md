# A series of `ALTER TABLE` statements timed out the writes of a distant node

**Found by** a simulation test. It was a known issue, and a neighbouring ordinary test passed only by the luck of its seed: an unrelated new task in `LogClient` made it fail.

**Symptom.** One client changed a table's default TTL in a loop. Batches through a coordinator with 30 ms of link delay timed out.

**Cause.** A statement returns once every node has saved the change. The distant node releases the table only when it hears that the others have it too, and by then they had the next change.

**Fix.** A node delays its next `ALTER TABLE` of the same table by twice the time that the previous one took to spread, and by at most 0.5 s. A single statement is not delayed.

**Cost.** A series of changes to one table takes up to three times as long. Clients that alter one table through several nodes at once get no such pause between their statements.

**Tests.** `MissedRemovalTest.ContinuousAltersTimeOutNoLaggingCoordinator` and `AlterWithoutAFaultFailsNoUnloggedBatchOfTwoTables`, with unchanged loads.
