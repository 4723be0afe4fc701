# A pull, or a repair of two replicas, split a batch on a small partition

**Found by** models that reviewed and tested an [earlier fix](../repair/read-repair-of-shrunk-partition.md).

**Symptom.** A partition was small, but the compared replicas stored over 256 KiB of it, because they had missed deletions or overwrites. One of them stored the rows of a batch in separate mutations.

**Cause.** A pull did not store the merge first. And the merge covered only the compared replicas, although a third could have the deletions.

**Fix.** A pull stores the merge first if its replica serves reads. If the merge of the compared replicas is large, it is computed again with the other replicas that are up and have all their data.
Those are only read, under the rules of a repair of all replicas. If such a read fails, the slice continues without them, so no repair needs more nodes than before.

**Cost.** For each large partition that differs, such a pull compares the first 256 KiB again, and a job with uncompared replicas once more. A replica that is up but does not answer delays a slice by 10 s, once.

**What remains.** If the only replica with the deletions is unreachable, the others have the same input as for a large partition, whose repair must not wait for a dead node.
`PairwiseRepairTest.KnownIssue*` is an expected failure. A read repair still merges only the replicas of its read; no fix was attempted there.

**Tests.** `PullIsolationTest.*`, `PairwiseRepairTest.*`.
