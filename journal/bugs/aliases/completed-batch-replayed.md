# A completed batch was replayed into the next table

**Found by** an independent model that tested aliases.

**Symptom.** Logged batches appended to lists during step 5, and were acknowledged. After the next refresh, 14 to 24 lists had their element twice.

**Cause.** A refused confirmation made the coordinator store a second record, and it deleted only that one. Any deletion is also asynchronous.

**Fix.** The coordinator deletes the records of all attempts, and step 1 first completes the alias's batches. A replay also checks that its record still exists before it extends it, because it may have read the record before step 1.
Overwriting the first record was rejected: a replay writes the same row with the same timestamp and another order of mutations, and keeps its progress by their indexes.

**Cost.** Step 1 fails with `Unavailable` while a batch through the alias cannot be completed.

**Tests.** `FailedAliasBatchTest.AcknowledgedBatchLeavesNoRecordOfAnEarlierAttempt`, `AdditionOfATableCompletesTheBatchWithoutIt` and `SlowReplayDoesNotRepeatACompletedBatchInTheAddedTable`. The simulation now appends to lists; without the completion in step 1, seed 92 of `alias_refresh` repeated an element.
