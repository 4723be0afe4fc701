# A counter deletion did not keep its timestamp

**Found by** an independent model that tested repeated requests and clocks.

**Symptom.** With a client 5 s ahead, the late copy of a speculated deletion removed 10 increments that followed its success. Through a coordinator that was 3 s slow, a deletion succeeded and removed nothing.

**Cause.** A coordinator lowered the timestamp to one second after its own time, so that increments could follow the tombstone once reads omit it. Each copy got another timestamp.

**Fix.** The timestamp stays, and the tombstone's deletion time is raised to it. For the same reason, an old timestamp is refused. The first version of [counter timestamps](../../design/counter-timestamps.md) raised it, which had the same defect for slow clients. Only a `purge_margin_s` below 32 s still raises timestamps, by at most 31 s, because ordinary delays would otherwise refuse deletions.

**Cost.** After a deletion from a clock that is an hour fast, deletions from correct clocks have no effect on that counter for an hour. That is last-write-wins, as in other tables.

**Tests.** `CounterTest.RepeatedDeletionRemovesNoLaterIncrement` and `DeletionThroughASlowNodeKeepsItsTimestamp`.
