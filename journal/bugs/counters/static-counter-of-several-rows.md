# A static counter counted once for a statement on several rows

**Found by** an independent model that ran an application's statements.

**Symptom.** `SET total += 5, micros += 5 WHERE campaign = 1 AND slot IN (1, 2, 3)` added 15 to the rows, and 5 to the static total. Cassandra adds 15.

**Cause.** Static operations are encoded once for each partition.

**Fix.** A static delta is multiplied by the number of distinct rows.

**Tests.** `test_static_counter_counts_once_for_each_row`. Two older tests expected the wrong totals.
