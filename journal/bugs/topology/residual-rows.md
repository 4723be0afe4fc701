# Replicas and the query disagreed on which rows are live

**Found by** two independent models, which tested replication and query results.

**Symptoms.** All three need a row whose only live cell belongs to a dropped column, or is the exact key of a decimal.

- `LIMIT 2` and `GROUP BY` returned one row from each of two batches, in 3% of the reads of a partition of three rows.
- `LIMIT 1` made one replicated read for each such row, and timed out behind 120,000 of them.
- A `QUORUM` scan with `GROUP BY` omitted an acknowledged row while one replica was stale.

**Cause.** A replica knows no schema, so it counts such a *residual* row toward its limit and omits the rest of its group. The query discarded the
row and continued behind it with the same limit, which joined two states of the partition and advanced by one row. The scan compared its replicas'
answers without dropped columns, so a residual group head equalled an empty group, and the stale replica's answer could be chosen.

**Fix.** `SelectExecution::consume_result` takes every read result. If residual rows have cut it, the read starts again without groups and with a
growing limit, until the query's own count reaches its limit. The scan treats answers as equivalent only if the comparison removes no live row.

**Rejected.** Sending the ids of dropped and key columns to the replicas would change the protocol and the cache of group heads, and the
repeated read would still be needed beside older nodes. Always using the ungrouped result would advance by one group per read in a partition with large groups.
So the grouped result is kept if the repeated read reaches its byte limit before any residual row; such a partition has no isolation anyway.

**Cost.** A grouped or limited result of a table with a dropped column or such a key is passed over twice. A query that meets a residual row makes
one to four more reads, each of up to 256 KiB.

**Tests.** `ResidualRowTest.*` and `GroupedScanTest.GroupHeadWithOnlyADroppedColumnDiffersFromAnEmptyGroup`.
