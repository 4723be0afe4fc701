# Query execution

## Problem

The whole budget of a QUORUM read is about 10 us of CPU. A typical lookup returns 16 to 32 rows, so
the CQL layer may spend about 50 ns on a row. It must also serve all of CQL, without a second
implementation for the common case.

## Design

Everything that does not depend on values is decided when a statement is compiled: the key and slice
conditions, a table from column id to result slot, and the encoded result metadata. Execution is one
coroutine. `RowDecoder` turns an encoded row into views, and `PageBuilder` copies them to the
response; neither allocates for a row of plain columns. Both are synchronous, so the fuzzer and the
microbenchmark drive them without a cluster.

`GROUP BY` without aggregates and filters is pushed down as "the first live row of each group". A
replica knows no schema, so it also counts a row that only a dropped column keeps live. The first
plan was to turn push-down off for a table that ever dropped a column. That would have slowed the
main query for ever; instead the coordinator reads again after such a row.

System tables are encoded as partitions and go through the same code, which gave them paging,
filtering and functions at no cost.

## Measurements

`cql_benchmark`, release build, a page of 20 rows of `feature, event_time, value`.

The machine was busy, and identical runs differed by a factor of two. Each figure is the fastest of
25 short repetitions, in three alternating rounds.

| Version | ns per page |
|---|---|
| One append per value | 1,461; 1,217; 733 |
| One reservation per row, word copies of short values, and the row loop inlined | 589; 624; 583 |

The three changes were measured only together. In three later rounds of single runs the second
version took 971, 597 and 1,187 ns against 1,244, 1,229 and 715, so the gain is not certain. Encoding
an `INSERT` takes 220 to 430 ns, and compiling the lookup 3.4 to 5.1 us.

On three real nodes running `bid-lookup-cached` (40,000 users, 90,000 operations/s), the functions of
`src/cql` had 2.7% of a node's samples, without the library functions that they call. That is 1.8 us
of the 52 us of CPU per operation, and 1.0 us of it is the two row loops. Nothing else in the layer
exceeded 0.2 us, so it was not tuned further.

In the first timings beside Cassandra, the worst gap to Cassandra is a small logged batch, 16.5 ms against
9.3, because the record and the mutations are synced one after the other. Atomicity needs that order.

## A fast path after all

With batched sockets the two row loops were 7.4% of a core, the largest cost outside the kernel. `RowTranscoder` now
copies plain columns in one pass, with fixed-size copies, and leaves every other row to the general code. A read
without groups also copies its run of live rows from the cache at once. Time of the read class, in us per operation:

| Without | Busy machine: median increase, of nine pairs | Quiet machine: mean of three, against 3.68 |
|---|---|---|
| `RowTranscoder` | 0.47 (-0.04 to 0.91) | 3.82 |
| The copy of a run | 0.49 (-0.69 to 0.87) | 3.68 |

Partitions of 1 MB cost 34 us per operation, and no function had over 6% of the busy time. That variant returns six
times as many rows, and has so few users (300 in this run) that 18% of reads meet a pending write. It was not changed.

## Comparison with Cassandra

Comparing the bytes of rows and metadata, rather than a driver's decoded values, found these defects
in widecore:

- Protocol v4 has no type id for `duration`; it is a custom type there.
- Groups of several partitions were ordered by their prefix, not by their first row.
- An unset key in `DELETE c[?]` was refused, and an unset value hid a list index out of range.
- Missing refusals: clustering restrictions with only static columns selected, `DISTINCT` with a
  sort, `CONTAINS` beside a slice, a string as a duration.
- The names of set element markers and of identity casts.

The guess that most differences would be ours was wrong. Cassandra 5.0.6 failed 0.7% of the
statements with an internal error, mostly grouped or paged reads over range tombstones, and gave the
wrong answers that `docs/manual/cql.md` lists. Those were not copied.

One of those was first blamed on tuple-typed clustering columns. It recurred without one, and a
six-row table showed the cause: an `IN` that repeats a value, before bounds of unequal length.

The last run had 110,730 statements: 106,034 equal answers, 3,554 that differed only in routing
indexes, 805 internal errors of Cassandra, 337 other known differences and none unexplained. The
known differences were collected from the same seeds, so new seeds may show further ones.

The stock drivers found one more: the Rust driver sends `CQL_VERSION` 4.0.0, which was refused.

## Empty pages

A page used to end after half of its timeout even without a row, so that a selective scan could run for
any time. The protocol allows that, but the Java driver lost rows, Python's `one()` returned None and gocql
reported "not found". A page now needs a row to end early. The cost is that a gap between two rows must be
scanned within one timeout. A page that has a row still runs for half of the timeout, which shortens the gap
that is left for the next one.

## Work that held a core

- **Large statements and schema listings** could not yield: the parser is recursive, and a coroutine for
  each grammar rule would tax every small statement. They read only immutable data, so above a size they
  run on the auxiliary thread. With 1,000 tables, counting `system_schema.columns` takes 17 ms.
- **Each schema change** decoded the whole schema on every core, a stall of 2.1 to 2.6 ms with 1,000 tables.
  A core now copies only changed tables, and yields. Busy time per `CREATE TABLE` in three alternating runs:
  2.6 to 2.7 ms instead of 5.6 to 6.5 ms on the second core, and 13 to 17 instead of 18 to 21 ms on core 0,
  which still serializes the whole schema twice without yielding.
- **Wrong guess: a small logged batch is slower than in Cassandra** (16.5 against 9.3 ms). That run had a
  disk on which a sync took 7 ms, and such a batch needs two in series. A later run gave 1.9 against 5.3 ms
  with no change to the batch code.

## Overflow and growth

Integer casts, operations and sums wrapped as in Java, and the unit tests asserted that. A wrapped number is a wrong
answer that no client can detect, so these are now errors, at the price of one more difference from Cassandra.
`min_timeuuid('0001-01-01')` is the exception: it means "since ever" in a condition, so it saturates.

30 nested `to_json` calls took 13 GB and 44 s, because the row limit was checked after evaluation. A limit on each value
is not enough: `count()` of 18 nested calls stays below it, and takes 0.5 MB for each of thousands of rows without a
yield. A deadline would make the result depend on the machine's load. So calls charge the bytes that they read and compute
to one counter, for each write request or read result. The same growth existed at compile time, where each term copies its type:
50,000 empty literals of a user type with 1,000 fields are a statement of 150 KB.

## Speed beside Cassandra

Median milliseconds of 15 alternating runs through the Python scylla-driver, whose own time is
included and dominates the large writes. Each system is one node on two cores of a busy 32-core AMD
EPYC virtual machine, and syncs before it acknowledges; differences under 1 ms between writes are noise.
Small operations ran 2,000 times beforehand, large ones 20 times and schema operations 3 times, so
Cassandra's compiler was fully warm only for the first. The command is
`PYTHONPATH=tests python -m differential.timing ADDRESS...`, and `scripts/cassandra.sh` starts Cassandra.

| Operation | widecore | Cassandra 5.0.6 |
|---|---:|---:|
| Batch of 2 rows, one partition | 2.44 | 4.54 |
| Unlogged batch of 2 partitions | 2.95 | 4.52 |
| Logged batch of 2 partitions | 1.93 | 5.26 |
| IN with 2 partitions | 0.59 | 1.34 |
| Unprepared IN with 2 rows | 0.89 | 2.75 |
| Reversed read of 2 rows | 0.58 | 0.86 |
| Scan of 4 rows | 0.81 | 1.51 |
| count(*) of 4 rows | 0.80 | 1.36 |
| JSON of 2 rows | 0.59 | 1.00 |
| Write of a map of 20 | 1.71 | 6.39 |
| Size of a map of 20 | 0.60 | 0.78 |
| Batch of 1000 rows, one partition | 46.75 | 58.41 |
| Unlogged batch of 1000 partitions | 50.39 | 587.78 |
| Logged batch of 1000 partitions | 48.40 | 827.91 |
| IN with 1000 partitions | 3.08 | 70.49 |
| Unprepared IN with 1000 rows | 2.21 | 8.97 |
| Reversed read of 1000 rows | 0.92 | 2.26 |
| Scan of 2000 rows | 2.71 | 19.24 |
| count(*) of 2000 rows | 1.98 | 13.28 |
| JSON of 1000 rows | 1.94 | 6.81 |
| Write of a map of 10000 | 59.80 | 57.03 |
| Size of a map of 10000 | 1.11 | 11.12 |
| CREATE TABLE, 20 tables | 7.52 | 28.91 |
| Connect and load the schema, 20 tables | 22.11 | 73.47 |
| DESCRIBE KEYSPACE, 20 tables | 0.82 | 3.82 |
| Count system_schema.columns, 20 tables | 1.02 | 4.32 |
| Unprepared read of one row, 20 tables | 0.55 | 1.86 |
| CREATE TABLE, 1000 tables | 28.72 | 53.38 |
| Connect and load the schema, 1000 tables | 360.09 | 496.69 |
| DESCRIBE KEYSPACE, 1000 tables | 10.98 | 61.50 |
| Count system_schema.columns, 1000 tables | 17.41 | 83.38 |
| Unprepared read of one row, 1000 tables | 1.76 | 5.43 |
