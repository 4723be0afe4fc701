# A batch from a superseded disk stayed partial

**Found by** the model that wrote the [check before a replay](../../design/logged-batches.md#a-record-on-a-superseded-disk), by reasoning. A directed simulation then showed it.

**Symptom.** A copy of a data directory replaced a node whose disk had the only record of a batch. The original returned, replayed a part of the batch and crashed.
A purge round then passed the batch by more than `gc_grace_seconds`, and the rest was discarded.

**Cause.** A settling that had missed the record stayed valid for ever. Later settlings read only the rows after it, and a round whose own settling failed used its time.

**First fix.** A leader reads the batch logs whole once any of their replicas has a new process. A failed settling voids the earlier ones, also for the rounds in progress.

**The remaining gap.** A round begins on the copy, the original returns, and the round ends during the replay, before its leader has tried to settle again. Leaders do that every half margin.
These options were compared by reasoning:

| Option | Why it does not close the gap |
|---|---|
| Settle again before the horizon is raised | The leader may be paused between the two. |
| Store the settled time on the replicas, or a range tombstone in each bucket | A settling that fails midway leaves it on some replicas, so one begins the batch and another drops it. |
| Hold the purging of the batch's tables during the replay | A later replay cannot tell whether the batch has begun, and a hold expires. |

**Second fix.** The replicas of the *mutations* order the replay against the rounds. A replay that may have been missed first has its record on a quorum. It then
increments a counter on those replicas, and reads their purge state. A round carries the counters from its probe, so one of three things holds on a replica:

| The round | Result |
|---|---|
| Raised its fence before the increment | The replay sees that before its first mutation. If the fence is beyond the grace period, it needs the horizons of all replicas of the range, and drops the batch if one is too |
| Probed before the increment, and raises later | The replica refuses, so no horizon rises |
| Probes after the increment | Its leader settles again, reads the logs whole, and finds the record |

The counter is in memory, because a restart fails the rounds anyway. Only the horizon now makes a batch obsolete: a refused round may leave its fence on the other replicas.
An ordinary replay must not disturb rounds, so it first writes its record again as a client's write. A quorum that accepts it has not been fenced past the batch.

**Cost.** One whole read of the batch logs by each leader after a restart, a topology change or an announced replay. Each replay writes its record once more.
A round that overlaps the replay of a batch older than the margin advances no horizon. Leaders and replicas of earlier releases keep the gap.

**Tests.** `BatchPurgeTest.LaterRoundsCompleteTheBatchesOfADiskThatHasReturned`, `FailedSettlingHoldsBackTheRoundsInProgress` and
`DiskThatReturnsBetweenTwoSettlingsLeavesNoPartialBatch`.
