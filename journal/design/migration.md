# Migration over CQL

**Problem.** A team cannot stop its feature store for a move. A plain export and import gives each row a new timestamp, which
overwrites newer dual writes, revives deleted rows and restarts TTLs.

| Option | Verdict |
|---|---|
| Read Cassandra's SSTables | Carries tombstones, row markers and list positions, but needs a reader of two foreign formats and access to every node's disk. Not built. |
| One `INSERT` for each row, with its greatest timestamp | A column's old value would then beat a dual write or deletion between the two timestamps. Not built. |
| One `UPDATE` for each value or element, batched by partition | Chosen. It is exact for all that CQL can read, and needs one prepared statement for each column. |

Lists were the hard part. Assigning a list at its greatest timestamp T keeps an element that a dual write appended at T, which is
then there twice. Assigning at T + 1 removes it, but also removes an append with an older timestamp that was still on its way to the
source. Neither is right, so lists are refused unless the operator rules out appends.

A failed write is not retried by itself. The range is read again from its checkpoint, so no value is written long after
its read, when the target might have purged a deletion of it. The checkpoint has tokens, not paging states, which belong to one server
version.

`compare` merges two scans by token and matches rows by key, so it needs no comparator of clustering keys, and only suspects cost
point reads.

One run each, on a busy machine with a `-O1` build and 508,080 rows of the benchmark's table: 35,000 rows/s into one Cassandra 5.0.6
node of two cores, 94,000 rows/s from it into three widecore nodes of one core, and 127,000 rows/s to compare them. The tool used
about a second of CPU in each, so the servers were the limit and it stays single-threaded.
