# An append to many rows moved server timestamps into the future

**Found by** an independent model that tested clients, as a lead from reading the code.

**Symptom.** After `SET l = l + []` on 10,000 rows, the core's timestamps were 5 ms ahead of real time, and each repetition added as much. A later write through another core lost.

**Cause.** Each row took its list position from the core's `WriteClock`, which advances by at least 1 microsecond per call.

**Fix.** All positions of a request [share one time](pipelined-write-order.md). It has no cost.

**Test.** `ModificationTest.AppendToManyRowsKeepsTheOrderOfLaterWrites`.
