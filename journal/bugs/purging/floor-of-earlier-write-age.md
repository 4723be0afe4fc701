# The floor rose after `max_write_age_seconds` was raised

**Found by** an independent model that tested aliases.

**Symptom.** A paused node delayed the collection of the floors. The option was raised meanwhile, and a backfill began. The old floor was then committed, and refused the backfill.

**Cause.** Nothing compared the option at the commit with the one that the floors were computed from.

**Fix.** The proposal's precondition compares them, and a node with an older schema than the leader's reports no floors. An `ALTER TABLE` that commits between that check and the leader's own entry is still missed.
That takes a pause of the leader within a few milliseconds, and closing it needs a new field in the log entry.

**Cost.** Such a raise waits for the next collection.

**Tests.** `TimestampFloorTest.FloorOfAnEarlierWriteAgeIsNotCommitted`.
