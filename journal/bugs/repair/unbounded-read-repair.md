# Read repair has no limit when a quorum needs the stale replica (open)

**Found by** the model that added the [repair budget](../../design/catch-up.md#the-feedback-loop), by reasoning.

**Symptom.** If a second replica dies during a replay, the first read of each stale partition writes it, which competes with the replay. No run has shown a collapse.

**Cause.** Reads are monotonic only if a quorum stores each result, and no quorum is left without the stale replica.

**Failed attempt.** Reads beyond the budget were refused as `Overloaded`. Only 4 of 200 stale partitions were repaired, and the other reads failed although a quorum was up.
Answering without the repair would give up monotonic reads, which a table can choose with `read_repair = 'NONE'`.

**Test.** Expected to fail: `ReadTest.RepairsStayWithinTheBudgetIfEveryQuorumNeedsTheStaleReplica`.

Release 0.4.0 [bounds read repair](../../design/bounded-read-repair.md) by concurrency and bytes in flight.
