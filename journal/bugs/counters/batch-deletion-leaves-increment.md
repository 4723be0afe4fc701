# A counter batch's deletion left an earlier increment

**Found by** the simulation: seed 673 of seeds 1 to 3,000 at `7ccc9ce1`. It was not reproduced on real processes.

**Symptom.** A read at `ONE` showed a batch in one counter, but not that batch's deletion of an earlier increment of another counter.

**Cause.** A gap of [the read before a deletion](deletion-after-fast-clock.md); the clock steps and disk faults of the seed played no part. The batch came from a client that was
40 s slow, so its tombstone did not cover the increment. Its read found no increment, because a deletion with a later timestamp had just removed it. One replica had missed that
deletion, and got the batch. If the later deletion had failed and reached only one replica, a `QUORUM` read could have shown the increment after a successful deletion.

**Fix.** A deletion also writes the later tombstones that its read has found, narrowed to what it deletes itself. They keep their timestamps, so the merged state of all replicas
is unchanged, and a repeated copy is as harmless as before.

**Rejected by reasoning.**

- A blocking read repair reaches only the replicas of the read.
- Refusing the deletion would refuse one of any two concurrent ones.
- Raising the whole deletion to the latest of those timestamps lets a repeated copy remove later increments of other rows.
- Copying a tombstone without narrowing it would show a part of its own batch in other rows.

**Cost.** A deletion is refused if the later tombstones exceed the page size of its read: 1 MiB, or down to 4 KiB if the request names 256 partitions.

**Test.** `HiddenIncrementTest`, for 25 pairs of partition, range, row and column deletions. All failed without the fix.

**Not fixed: refusals of concurrent deletions.** A deletion D is refused if one with a later timestamp and a further increment overtake it. It could succeed without effect,
since the increment overlaps it. But a faster clock gives the same cells when that increment was acknowledged before D was sent, and then D must not succeed. Only the time of a
shard's last increment separates the two, and no cell stores it. Raising D is safe only without a client timestamp, which stock drivers always send.
