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

## Late writes

A check on real processes found that a write below a deletion from before `ALSO WRITE` was hidden in the old table, and visible in the added one. No seed sent such a write.
It had two siblings, because a load backdates its rows: a late value replaced a newer one, and a late deletion removed a newer one, which is a loss.

### What a late write does

| Option | Verdict |
|---|---|
| Refuse it | Writes in flight would fail at every refresh, and no backfill could use the alias. It is what remains once the old table is gone |
| Send it only to the old table | The batch job may already have read its input, so the switch would lose it |
| Store the old table's covering deletions with it | The first design, and wrong. A partition tombstone is above the load's timestamp, so it would delete the loaded rows that were written again after it. It also leaves both siblings |
| Omit the parts that the old table hides | A late range deletion hides some loaded rows and must spare others. And if the hiding write has failed, the added table would get neither |
| Copy the whole partition from the write's timestamp on | Correct and short, but a backfill of a wide partition is quadratic, and rows that the job has dropped return |
| Copy what competes with the write, and narrow the tombstones to its rows | Chosen |

### The timestamp of a copied item

The first version copied live items with their original timestamps. A deletion dated below the load then turned the list `[1]` into `[1, 1]`: the loaded element survived,
and its original has another path. Elements that the job had dropped returned in the same way, and old values replaced loaded ones. The tests had loaded below every write, and had no list.

| Option | Verdict |
|---|---|
| Add a column tombstone just below the copied elements | It would hide a later append with a lower timestamp, which the old table shows |
| Read the added table for the load's timestamp | The load may come later |
| Lower each copy to just above what it must override | Chosen, and the only one built. The copy outranks the load only if the write or a copied tombstone does |

The copy for a write that is exactly one microsecond below the load ties with it. A late deletion below the added table's timestamp floor is now refused if it has live items to copy.

### Which writes are late

| Option | Verdict |
|---|---|
| Those dated before the `ALTER ALIAS` | The first design, and wrong twice. A client may date a deletion up to 72 hours ahead, and stale coordinators acknowledge writes without the new table after the statement has its time |
| The same plus a margin | Every write reads during the margin, and any margin below 72 hours is incomplete |
| All, while there are two tables | Doubles the cost of a write during the load, and gives no rule for afterwards |
| Those up to the greatest timestamp in the old table, measured after the barrier | Chosen. It needs no clock. Memtables and the SSTable writer already visited every item for the least timestamp |

The first measurement required each node to serve reads of the whole ring. After a topology change no node does, so 10 seeds of the first sweeps could never remove their old table.
It now asks only for the node's own ranges.

### The overlap of two definitions

The design review found a fourth form, which needs no backdating. A node with the new definition inserts a row into both tables, and a node with the old one then deletes it
from the old table alone, which it may acknowledge until the barrier has passed. A read of the old table does not help, because the deletion comes later. So the added table is blocked
until the barrier, like a redefined table. Nobody reads it yet, so only writes wait. `LateWriteTest.WaitsUntilNoWriteCanMissTheAddedTable` shows the row without the wait.

### Costs

A write with the present time does one more comparison and no read (`LateWriteTest.OnlyALateWriteReads`). A late write adds one uncached quorum read.
The table has the `dev` build on three nodes of a machine with a load average of 60 to 75, five statements for each run, and one client that writes without a pause.

| `ALTER ALIAS ... ALSO WRITE`, in ms | Before | After, first run | After, second run |
|---|---|---|---|
| The statement | 66 to 98 | 561 to 1,071 | 55 to 170 |
| The slowest write | 14 to 23 | 67 to 276 | 8 to 16 |
| The statement beside a dead node | 134 to 177 | 249 to 875 | 113 to 155 |
| The slowest write beside a dead node | 12 to 29 | 54 to 182 | 43 to 60 |

The two runs had the same binary, so the machine decides more than the change. Beside a dead node, the barrier waits 30 ms for leases to expire, and writes now wait with it.
If a quorum of a range fails within that window, all writes through the alias fail until it returns, and not only those of that range.

The fault test on real processes gave all its writes two constant timestamps, which an alias now refuses after its first refresh. It uses the clock instead, and also sends late writes.

### What remains

- A write that is dated at or below the load's timestamp, and that the job's input lacks, loses to the loaded row. Only the job knows what its input had, so the manual makes this its duty.
- A write from before the addition that has reached no quorum, as at `ONE` on a node that then died, may be missed by the measurement or by the read. The job's input can miss it too.

The first version also forgot the bound with `DROP ALIAS` and in a restore, which doubled as the way out after clocks had been far ahead. The bound now stays with the table, a restore raises it
like a floor, and `reset-purge-fence` lowers one that is more than 72 hours ahead. A table option would have carried it in `schema.cql` too, but would let a copied `CREATE TABLE` set it by accident.

The [bugs of aliases](../bugs/aliases) have since changed parts of this section and the next: writes reach a quorum, an added table is empty, and step 1 completes the batches too.

## Logged batches

A review found that the replay of a failed logged batch wrote only the tables of its record. A job that copied the old table before the replay loaded a part of the batch, for good.
The coordinator had the same defect: it deleted the record before it confirmed the alias, so its death in between left nothing to replay.

| Option | Verdict |
|---|---|
| `ALSO WRITE` waits until the batch logs are drained | Incomplete. Beside a dead node the drain reads a quorum, so a record on that node appears later, and its replay can overlap the job. A paused coordinator can also store one after the drain |
| The replay follows the alias's present definition | Incomplete. After step 5 no table can order the batch: applying it may return a deleted row, and discarding it may leave a part |
| The same, and the removal of a table drains the alias's batches | Nearly complete. A record that appears between the drain and the removal can begin, and then be discarded |
| The same, and a replay stores the extended record before its first part | Chosen, and the only one built. A record that lacks all present tables has then never begun, so it is discarded whole |

The overriding items are not part of the extended record, although they are part of a coordinator's. A replay cannot refuse a batch that they make too large, and would block purging.
They are written first instead, a page at a time. Alone they only repeat what the old table has.

The extended record replaces the old one in its row, with the schema's change count as its timestamp. A second row could be missed by a purge round that reads the bucket meanwhile.

Costs: a record has one more byte for each mutation, and 17 for one through an alias. A logged batch through an alias checks the lease twice instead of once, and its replay makes two calls to the metadata leader.
Step 5 reads 256 buckets of each batch log, 32 at a time. Its duration with many recent batches was not measured.

What remains:

- If one batch writes a partition both through the alias and under the table's name, the two are merged, and the replay copies both.
- A table that is removed and added again without `TRUNCATE` counts as present in the record. Such a table has also missed the deletions in between.
- If a late part writes a row that is too large to be read, the replay waits until that row is deleted, or the added table is removed.
