# One flat partition format

## Problem

The budget for 100,000 QUORUM operations/s per core is 10 us per operation over all replicas, most of
which goes to the kernel. A lookup returns about 20 rows out of about 48. An object per row and cell,
converted between memtable, cache, file and message forms, would spend the whole budget on allocation
and conversion.

Working through the workload also showed that it is not a small-partition workload. At 100,000
writes/s with Zipf 0.5 over 250,000 users, the most popular user receives 100 appends a second and
passes 1 MB in 90 s, and the same user is the most read. The 1,000 hottest users take about a quarter of
all reads. "Newest row of each feature" must therefore seek, in memory as well as on disk.

## Options

These were decided by reasoning, before any code existed to measure.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Representation | One canonical byte string everywhere | Row objects: an allocation per row. CQL wire rows in the cache: they depend on the selection and cannot be merged |
| Clustering order | Byte-comparable, self-delimiting components | Typed comparators: storage and replication would need the schema, and each message a schema version check |
| Range tombstones | Each entry carries the tombstone of the interval before it | Open and close markers alone: a seek or a reversed read must find the last open marker. A separate list: a second structure to split, page and repair |
| Blocks | Closed at both ends by markers | Open-ended blocks: every merge needs lookahead into the next block of each input |
| Entry size | 16 bits with an escape | A varint: typical rows are about 120 bytes, right at the one-byte limit, so the branch would be unpredictable |
| Block boundaries | After the shortest prefix that changes | Before the next row: after skipping a group, the reader would land in the tail block of that group and read it for nothing |

## Cost

Keys are decoded again for each result row, and decoding returns a canonical value: the decimal 1.00
as a clustering key reads back as 1. Rows inside a deleted range repeat its 12-byte tombstone.

Since storage has no schema, it counts a row as live for `LIMIT` even if its only live cell belongs to
a dropped column. The query layer continues such a short page.
