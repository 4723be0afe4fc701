# A pipelined USE moved the rest of a batch to another keyspace

**Found by** an independent model that tested drivers.

**Symptom.** A `BATCH` message of 2,000 unprepared statements, followed by `USE b` before its response, stored 52 rows in keyspace `a` and 1,948 in `b`.

**Cause.** The batch read the connection's keyspace again after each yield. A request that was planned or queued again did so too.

**Fix.** A request keeps the keyspace that the connection had when the request reached the front of its queue, at the cost of a copy of the name.

**Failed attempt.** The keyspace was first taken at the first execution. An independent model that tested the fixes showed that a `USE` then overtook queries of over 16 KiB, which wait in
another request class: 13 of 20 inserts went to the later keyspace. No release had this. Taking it at arrival would ignore an earlier `USE` that is still queued.

**Tests.** `test_pipelined_use_does_not_move_a_running_batch` and `test_pipelined_use_applies_only_to_later_large_queries`.
