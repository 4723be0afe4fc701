# A clock correction let a write keep a wrong timestamp

**Found by** an independent model that tested clock steps.

**Symptom.** A node was an hour slow, and was corrected while it compiled a batch without client timestamps. All 8 such batches were acknowledged, and lost to the values that they should have overwritten.

**Cause.** A request gets its timestamp before its compilation, and keeps it when it is planned again. The clock was checked only at the execution.

**Fix.** The execution derives the clock's earlier offset from the timestamp and the arrival time. If that differs from the present offset by over 2.1 s, which needs a step, both must agree with the majority. Otherwise the write is refused with `IsBootstrapping`.
A node without any peer's reading accepts both, as it accepts any clock.

**Cost.** Three more clock readings per write request; not measured. If all clocks step by over the margin between a request's timestamp and its execution, it is refused too. That includes requests with a client timestamp, since the assigned one orders list elements.

**Test.** `WrongClockTest.CorrectionValidatesNoTimestampOfTheWrongClock`.
