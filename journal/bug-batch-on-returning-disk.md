# A batch from a superseded disk stayed partial

**Found by** the model that wrote the [check before a replay](logged-batches.md#a-record-on-a-superseded-disk), by reasoning. A directed simulation then showed it.

**Symptom.** A copy of a data directory replaced a node whose disk had the only record of a batch. The original returned, replayed a part of the batch and crashed.
A purge round then passed the batch by more than `gc_grace_seconds`, and the rest was discarded.

**Cause.** A settling that had missed the record stayed valid for ever. Later settlings read only the rows after it, and a round whose own settling failed used its time.

**Fix, in part.** A leader reads the batch logs whole once any of their replicas has a new process. A failed settling voids the earlier ones, also for the rounds in progress.

**Still open.** A round begins on the copy, the original returns, and the round ends during the replay, before its leader has tried to settle again. Leaders do that every half margin.
These options were compared by reasoning:

| Option | Why it does not close the gap |
|---|---|
| Settle again before the horizon is raised | The leader may be paused between the two. |
| Store the settled time on the replicas, or a range tombstone in each bucket | A settling that fails midway leaves it on some replicas, so one begins the batch and another drops it. |
| Hold the purging of the batch's tables during the replay | A later replay cannot tell whether the batch has begun, and a hold expires. |

The replicas would have to agree on whether a record is begun or aborted.

**Cost.** One whole read of the batch logs by each leader after a restart. A range that lags no longer reaches the last settled time while a node is down.

**Tests.** `BatchPurgeTest.LaterRoundsCompleteTheBatchesOfADiskThatHasReturned` and `FailedSettlingHoldsBackTheRoundsInProgress`.
Expected to fail: `DiskThatReturnsBetweenTwoSettlingsLeavesNoPartialBatch`.
