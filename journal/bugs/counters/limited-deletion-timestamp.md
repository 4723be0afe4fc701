# A counter deletion did not keep its timestamp

**Found by** an independent model that tested repeated requests and clocks.

**Symptom.** With a client 5 s ahead, the late copy of a speculated deletion removed 10 increments that followed its success. Through a coordinator that was 3 s slow, a deletion succeeded and removed nothing.

**Cause.** A coordinator lowered the timestamp to one second after its own time, so that increments could follow the tombstone once reads omit it. Each copy got another timestamp.

**Fix.** The timestamp stays, and the tombstone's deletion time is raised to it. For the same reason, an old timestamp is refused. The first version of [counter timestamps](../../design/counter-timestamps.md) raised it, which had the same defect for slow clients.

A `purge_margin_s` below 10 s at first still raised timestamps, by at most 31 s, because a margin of 2 s or less refuses every client timestamp. That limit was 32 s, until a second independent model lost 12 increments with a margin of 10 s.
Now no client timestamp of a deletion is raised, at any margin. Only one that the server assigns is, since each copy gets another anyway.
Adding a constant to all timestamps would keep copies equal, but a deletion from the future would remove later increments when it is restored after a rollback. That was not built.

**Cost.** After a deletion from a fast clock, deletions from correct clocks [had no effect](deletion-after-fast-clock.md) for as long as its lead, and are now refused.
A review found that the test of this had been weakened. Since then a lead above `purge_margin_s` is refused, where 72 hours were accepted.

**Tests.** `CounterTest.RepeatedDeletionRemovesNoLaterIncrement`, `DeletionThroughASlowNodeKeepsItsTimestamp` and `test_delayed_copy_of_a_deletion_removes_no_increment` with margins of 10, 4 and 1 s.
