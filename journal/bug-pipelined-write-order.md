# An earlier pipelined write beat a later one

**Found by** an independent model that tested the server.

**Symptom.** A connection without client timestamps sent an unprepared write of over 4 KiB, and a small one before the response. The first value stayed.

**Cause.** A write got its timestamp after its compilation. A long statement is compiled on the auxiliary thread, so later requests pass it.
The separate queue of a hot key, and a repetition after a schema change, can reorder writes too.

**Fix.** A request gets its timestamp before its compilation, and keeps it. The requests of its connection that it has overtaken get theirs first.
Assigning one to each frame as it is read was rejected on paper: frames are read faster than one per microsecond, so timestamps would lead the clock.

**Cost.** One list insertion for each request; throughput was not measured. Pipelined list appends still take their positions in the order of execution.

**Tests.** `WriteArrivalTest.PipelinedWritesWithoutTimestampsKeepTheirOrder`, `test_last_pipelined_write_wins`.
