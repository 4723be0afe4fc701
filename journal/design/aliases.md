# Aliases

## Problem

A daily job replaces a whole table while clients read it and a stream writes to it. After a switch succeeds, no `QUORUM` read may use the old table, and no
acknowledged write may miss a written table. Both must hold beside a dead, paused or isolated node. [The internals](../../docs/internals/aliases.md) describe the result.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How a plan finds its table | An alias is a copy of the schema of its read table, so a plan has that table's id | Resolution in each request, which every fast path would have to repeat |
| How a stale coordinator is stopped | A change of an alias counts as a change of its tables, for the existing gate | An alias version in every message |
| Requests during a change | They continue, with two definitions in use. Each must write the table that the other reads | Blocking them until all quorums have the change, which stalls lookups beside a dead node |
| A write that is in flight during `ALSO WRITE` | The coordinator confirms the definition after the write, with the schema lease | The gate alone. The write could finish after the job has read its input, and so miss the new table |

Only the chosen options were built.

## Costs

- A write through an alias needs a reachable majority, also at `ONE`.
- A table that is being loaded purges nothing, because the job's older timestamps must not return deleted rows.
- The cache admits keys by their read counts. `prepare-switch` therefore copies the counts, and a switch resets those of the old table.

## Measurements

A release build on three one-core nodes of a busy shared machine. Only the ratios mean much.

| CPU time in µs, three runs | Table | Alias of one table | Alias of two tables |
|---|---|---|---|
| Lookup | 30.6, 32.0, 31.1 | 31.9, 32.3, 31.5 | 31.4, 32.4, 31.0 |
| Write | 85, 72, 90 | 72, 73, 90 | 92, 99, 105 |

| Operation | Time |
|---|---|
| `ALTER ALIAS` in a schema of two tables | 8 to 16 ms, and 14 to 40 ms under 10,000 operations per second |
| The same with 500 aliases and 500 tables of 51 columns | 49 to 62 ms, and 99 to 127 ms beside a dead node |
| `prepare-switch` of 12 MiB for each node | 0.58 s, and 0.04 s without the compaction |
| `prepare-switch` of 240 MiB for each node | 12.7 s, and 0.45 to 0.59 s without the compaction |

The benchmark got no wrong answer through the switches and the drop of the old table.

Not measured: the 99th percentile during a refresh on a quiet machine, and the benefit of the warm-up for data that exceeds the cache. The data of these runs fitted the cache,
and a switch without a warm-up differed little.

## A trap in the simulation

The fault kind `alias_refresh` repeats a failed step in a later round. So 1,500 seeds once passed with a miscompiled object file, with which no `CREATE ALIAS` committed.
A seed now finishes its refresh after the faults, and fails if it cannot.

## An open wrong answer

A check on real processes found that a write below a deletion from before `ALSO WRITE` is hidden in the old table, and visible in the added one. No seed sends such a write.
Every fix needs the time at which the table was added, which the schema does not record.

| Option | Verdict |
|---|---|
| Refuse writes through the alias that are dated before that time | Writes in flight would fail at every refresh, and no backfill could use the alias |
| Send them only to the old table | The batch job may already have read its input, so the switch would lose them |
| Read the old table's covering deletions for such a write, and store them with it. Refuse it once that table is dropped | It looks right, and is not built |
