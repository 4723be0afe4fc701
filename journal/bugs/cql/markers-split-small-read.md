# A deleted range split the read of a small partition

**Found by** an independent model that tested clients and query results.

**Symptom.** Features were written into a range that had been deleted before. `GROUP BY feature` on a partition of 168 KiB then showed half of a concurrent batch in most reads, and so did
an `IN` of 5,000 names on a partition of 4 KiB.

**Cause.** A replica cuts the one tombstone into two markers for each group and each range that it returns. They took the result past its byte limit, which was the
256 KiB of the promise, and the query continued with a second read.

**Fix.** The query adds the greatest size of those markers to its limit.

**Rejected.** Leaving the markers out of the replica's count would make nodes of two versions stop at different rows, and reconciliation also compares a result's size with the limit.

**Cost.** One grouped read can return 768 KiB, and an `IN` query with large grouped results reads 10 partitions at once instead of 32.

**Tests.** `ReadIsolationTest.*`.
