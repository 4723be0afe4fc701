# A flush stayed slow while writes waited for it

**Found by** a model that traced the timeouts of the [load of a large partition](large-partition-stalls-flushes.md).

**Symptom.** On a disk with late foreground requests, writes stalled for up to a second while the disk was almost idle.

**Cause.** A flush starts without a backlog, and reported a new one only after each full buffer. At the lowest disk budget that takes many requests of 100 ms each,
and the memtables filled meanwhile.

**Fix.** The write loop reports a full backlog while it waits for memtable memory.

**Failed attempt.** Reporting the fill ratio after each batch also changed the pace of replays, and `ReturningReplicaCompactsTheReplayOnABusyDisk` failed.

**Cost.** While writes stall, a flush competes with reads. Read latency was not measured.

**Test.** `RunWritingTest.FlushBecomesUrgentWhenTheMemtablesFillDuringIt`: the slowest write took 991 ms of simulated time, and now takes 55 ms.
