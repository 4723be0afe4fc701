# An earlier pipelined write beat a later one

**Found by** an independent model that tested the server.

**Symptom.** A connection without client timestamps sent an unprepared write of over 4 KiB, and a small one before the response. The first value stayed.

**Cause.** A write got its timestamp after its compilation. A long statement is compiled on the auxiliary thread, so later requests pass it.
The separate queue of a hot key, and a repetition after a schema change, can reorder writes too.

**Fix.** A request gets its timestamp before its compilation, and keeps it. The requests of its connection that it has overtaken get theirs first.
Assigning one to each frame as it is read was rejected on paper: frames are read faster than one per microsecond, so timestamps would lead the clock.

**List appends** took their positions from the core's clock when they were evaluated, so they had the same defect, also with client timestamps.
Every write now gets such a time, and it is the order of all of its appends and prepends. Those of one request count up or down from one random discriminator.
The client's timestamp cannot be the order: an append from a slow clock would then precede an acknowledged one.

**Cost.** One list insertion for each request, and two more clock readings for each write; throughput was not measured.

**Tests.** `WriteArrivalTest.PipelinedWritesWithoutTimestampsKeepTheirOrder` and `PipelinedListAppendsKeepTheirOrder`, `test_last_pipelined_write_wins`.
