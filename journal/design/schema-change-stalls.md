# Stalls during schema changes

**Problem.** Core 0 was known to serialize the whole schema without yielding. The stall detector showed
more than that: 12 stalls for each `CREATE TABLE`, on all six cores of the cluster.

Setup: release build, 3 nodes x 2 pinned cores, data in memory, no other traffic. 1,000 tables of ten
columns exist, and 100 more are created one at a time. A stall is a task above 500 us; the counts are
`widecore_stalls_total` over all nodes. The first and last rows ran alternately.

| Version | Stalls in 100 changes | Mean, ms | Stalls in the 6 s after `DROP KEYSPACE` |
|---|---|---|---|
| Before | 1,220, 1,198, 1,182 | 1.0 to 1.3 | 2,257, 1,290, 1,559 |
| Preemptible serialization, linear schema diff, shared schemas of dropped tables (not timed separately) | 51 | 0.6 | 12 |
| Also freeing the old schema in its own slice | 114, 141, 157 | 0.7 | 7, 8, 7 |
| Also grace periods in a sorted vector instead of a map | 10, 1, 0 | 0.6 | 8, 8, 8 |

The median latency of a change stayed at about 12 ms. The old schema's destructor was a wrong guess: a
profile showed that rebuilding the map of grace periods took 62% of the remaining slice. An earlier series
of the last version overlapped a pause of the virtual machine; it gave a client timeout, 47 stalls and 0.

| Option for the serialization | Result |
|---|---|
| The auxiliary thread | Not built: every metadata change would wait behind password hashes and name resolution |
| Append changes to a log instead of saving the state | Not built: a new file format for a rare operation |
| Yield after each table | Chosen; the bytes are unchanged |

Still without yields: the metadata listeners, which are linear in the table count; recording the tables
of a dropped keyspace (up to 2 ms, once); and encoding or decoding the whole state for a node that joins
or is far behind.
