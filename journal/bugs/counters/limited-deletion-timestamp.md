# A counter deletion did not keep its timestamp

**Found by** an independent model that tested repeated requests and clocks.

**Symptom.** With a client 5 s ahead, the late copy of a speculated deletion removed 10 increments that followed its success. Through a coordinator that was 3 s slow, a deletion succeeded and removed nothing.

**Cause.** A coordinator lowered the timestamp to one second after its own time, so that increments could follow the tombstone once reads omit it. Each copy got another timestamp.

**Fix.** The timestamp stays, and the tombstone's deletion time is raised to it. For the same reason, an old timestamp is refused. The first version of [counter timestamps](../../design/counter-timestamps.md) raised it, which had the same defect for slow clients.

**Open.** A `purge_margin_s` below 10 s still raises timestamps, by at most 31 s. That limit was 32 s, until a second independent model lost 12 increments with a margin of 10 s.
A strict refusal would reject every client timestamp at a margin of 2 s or less, which the simulation and several tests use.
Adding a constant to all timestamps would keep copies equal, but a deletion from the future would remove later increments when it is restored after a rollback. Neither was built.

**Cost.** After a deletion from a fast clock, deletions from correct clocks [had no effect](deletion-after-fast-clock.md) for as long as its lead, and are now refused.
A review found that the test of this had been weakened. Since then a lead above `purge_margin_s` is refused, where 72 hours were accepted.

**Tests.** `CounterTest.RepeatedDeletionRemovesNoLaterIncrement`, `DeletionThroughASlowNodeKeepsItsTimestamp` and `test_delayed_copy_of_a_deletion_removes_no_increment`, which is an expected failure with a margin of 4 s.
