# Idempotent assignment of a list

## Problem

The path of each list element began with the coordinator's time. An `INSERT` that a driver retried, or
sent twice by speculative execution, had one timestamp and two sets of paths, and `[4,5,6]` became
`[4,5,6,4,5,6]`. Cassandra does the same, but the manual recommends speculative execution.

## Options

| Path of an assigned element | Result |
|---|---|
| The index alone | Idempotent, but two lists with one timestamp merge element by element into a list that nobody wrote. |
| The write timestamp and the index | The same mixing. With `USING TIMESTAMP` in the future, later appends also sort first. |
| The statement's index in its batch, a hash and the index | Keeps Cassandra's order within a batch, but the same statement duplicates if it is batched differently. |
| A 64-bit hash of the list and its timestamp, and the index | Chosen. |

The hash fills the low half of the time and the discriminator. Real times are above 2^32 microseconds and
prepends are negative, so the 16-byte format is unchanged, and nodes of both versions read each other's lists.

Two different lists with one timestamp were concatenated, until [the merge picked one](../bugs/cql/concatenated-lists.md). Letting the reader pick one was rejected: after all
elements of the winner are removed and their tombstones purged, the loser would appear.

Cassandra sorts an assigned list after elements that survive it. The differential generator therefore assigns
elements only with a timestamp above all earlier ones; `tests/integration/test_cql_results.py` covers the ties.
