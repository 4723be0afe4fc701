# A pipelined USE moved the rest of a batch to another keyspace

**Found by** an independent model that tested drivers.

**Symptom.** A `BATCH` message of 2,000 unprepared statements, followed by `USE b` before its response, stored 52 rows in keyspace `a` and 1,948 in `b`.

**Cause.** The batch read the connection's keyspace again after each yield. A request that was planned or queued again did so too.

**Fix.** A request keeps the keyspace of its first execution, at the cost of a copy of the name.

**Test.** `test_pipelined_use_does_not_move_a_running_batch`.
