# One counter statement took gigabytes

**Found by** a tester of counters. A statement of 2 KB incremented one of 48 counters in 400 rows of 200 partitions. A node of 512 MiB reached 1.7 GB, and 5 GB with 144 counters.

**Cause.** A round had a state of about 500 bytes for every counter of every row, and all partitions ran their rounds at once.

**Fix.** Only counters with a delta or stored cells have a state. The others still add their row's tombstone to the row set id, so the ids are those of the earlier code.
A round reserves memory for its deltas, and for each result before it decodes it. If that fails, it frees everything, waits, and starts again. One that needs over a sixteenth of the core's memory, and over 32 MiB, is refused before its write.
Without the sparse states, that limit would have refused 500 rows of 144 counters, of which one changes.

The first version reserved all counters of all rows in advance. Rounds of 200 rows that used one of 48 counters then ran two at a time, and under overload 18% of the small increments behind them succeeded.

**Cost.** Two of the largest rounds run at a time on a core.

**Tests.** `test_increment_of_many_rows_*` (622 MiB before and 155 after, with a budget of 128) and `test_increments_of_many_counters_*`.
