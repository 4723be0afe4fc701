# Migration from SSTables

## Problem

The [copy through CQL](migration.md) gave wrong results, which five expected-failure tests showed. It guessed row markers, so a row outlived
its values or ended early. It omitted tombstones, so a late write returned a deleted row. It duplicated a list element that was appended meanwhile.
And it merged rows whose keys differ only in the order of a nested set. CQL can write nearly all of this, but cannot read it.

## Options

| Option | Verdict |
|---|---|
| A C++ reader of Cassandra's files | Two formats, about ten versions, four compressors, and Cassandra's merge rules to repeat. Not built. |
| A Java program that also writes, through the Java driver | It would repeat the schema checks, TLS, retries, rate limit, checkpoint and widecore's key normalization. Not built. |
| A converter to widecore's snapshots, and then `restore` | Expiry times would be exact, but it needs a second copy of the data on a node's disk, and every replica up throughout. Not built. |
| Each node imports its own snapshot | It scales, but writes everything three times. Nothing would know that a replica was left out, and colliding partition keys are on different nodes. Not built. |
| A Java reader behind a pipe, and the existing C++ writer | Chosen. Cassandra's library merges the replicas as a compaction does. `copy` and `import` share the traversal, the writer and the key check. |

The reader gets the schema from the live source, not from the snapshot's `schema.cql`. So a column that was dropped after the snapshot stays dropped.
The cost is that the source must run.

## Wrong guesses

- **A count of the snapshots is enough.** A node keeps the rows of ranges that it has lost until `nodetool cleanup`, and misses their deletions. Importing them
  returned deleted rows in a test. So each snapshot is given with its node's address, and the reader omits the other ranges.
- **CQL can write a list exactly if the source is idle.** An assignment has one timestamp and one TTL, a retried append duplicates its element, and an index shifts when an
  element expires. The server now accepts ScyllaDB's `scylla_timeuuid_list_index`. A path has room for the time and for 60 of the other 64 bits. Two elements of one list would have to share
  their 100 ns, their clock sequence and 44 bits of their node ids to collide. Lists under dual writes stay refused, because each cluster chooses its own positions.
- **One `DELETE` writes one range tombstone.** Merged ranges have bounds with different prefixes, and tuple relations ignore `DESC`. A range becomes up to two slices for each clustering column.
  A range without bounds is split at an arbitrary value, since a partition deletion would also hide static cells.
- **An expired row marker can be omitted.** It replaces an older marker that a dual write left in the target. A row deletion would hide cells too. It gets a TTL of one second, which the command waits out.
- **The check of `restore` for purged deletions can be reused.** It disregards the hold of a table that already had data, which is every table under dual writes, so a renewal would fail once the snapshots are `gc_grace_seconds` old.
  `hold-purging` compares the horizon that the hold itself recorded.
- **A lookup of each key with "greater or equal" verifies an index.** An inverted byte of `Partitions.db` passed it. The lookup now needs equality.

## Assertions that no program can check

A source whose row came from an `INSERT`, and one whose row came from an `UPDATE`, answer every CQL query alike. So do a source with a tombstone and one without, and an idle source
and one that will be written in a moment. Only writes that destroy the source's data would tell them apart. A copy through CQL must therefore refuse every table, guess, or be told.
It cannot be dropped, because it is the only way back to Cassandra. So it requires `--source-is-read-only` and `--row-markers`, and has no default for either.

The same holds for `import`: a snapshot does not show whether every instance of the application already wrote to both clusters, or whether the writes had stopped.

A false assertion has a defined result. The target gets exactly the markers that were asserted, and no tombstone; the source is never changed; and `compare` reports each row that then differs.
Where the data disproves the assertion, as a row without values disproves `none`, the copy stops. `test_copy_writes_the_asserted_row_markers_even_if_the_assertion_is_false` and
`test_write_with_an_old_timestamp_applies_after_a_copy` assert this.

## Measurements

Three Cassandra 5.0.6 nodes wrote Cassandra 4's format `nb`, with three replicas. The target had three nodes of one core. All ran on one machine of 32 cores at a load of 16 to 28, with the `dev` build.

| Input | `import` | `copy` |
|---|---|---|
| 957 rows | 1.3 s | 0.25 s |
| 2,862,834 rows, three snapshots of 241 MB | 11.9 s | 8.5 s |

`compare` found no difference after the large import. While it wrote, the target's cores were 92% busy and the command's thread 60%, so the worst gap was the verification before it, which decoded every row to find
the partition boundaries. The checksummed statistics have the number of partitions, so it suffices that each index entry matches the data and that the counts agree.

| Verification, in alternating runs | Whole import | CPU time |
|---|---|---|
| Decodes every row | 11.2, 10.5, 11.9 s | 56, 53, 59 s |
| Reads only the keys | 10.1, 9.1, 10.4 s | 50, 44, 52 s |

Limiting the JVM to 4 processors took 11.1 s and 40 s of CPU time; a smaller young generation gained nothing. Neither was kept.

In 94 runs with one component of the only copy removed, truncated or changed in one bit, 76 were refused with the SSTable's name. The other 18 reported all 957 rows:
the damage was in the unused filter, or in `TOC.txt`, `Summary.db` or `CompressionInfo.db` where it changed no row count.

## Costs

Java 17 and 66 MB of libraries. One machine must see all snapshots, and one thread writes, so at the rate above a billion rows take about 40 minutes. The import needs a superuser, and cannot start while a node of the target is down
or a node of the source has no snapshot. A rollback after the dual writes have ended needs a pause of the writes. `copy` now refuses lists with different TTLs and expiring rows without values, which it used to approximate.
