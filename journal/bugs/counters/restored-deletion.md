# A restored deletion removed later increments

**Found by** an independent model that tested counters and batches.

**Symptom.** A counter was deleted between two nodes' snapshots. After a `TRUNCATE` and the first restore, 100 increments succeeded at `QUORUM`. The second restore removed them all.

**Cause.** The leader joined the timestamp of the restored cells, which the other snapshot's tombstone covered.

**Fix.** A restore into another table id lowers all timestamps of a counter table by 2^52, and leaders continue only their own groups. See [counter lineages](../../design/counter-lineages.md#other-tables).

**Cost.** A snapshot is refused if the target is another table that had a deletion before it. A restore scans the target for that.

**Tests.** `test_restored_deletion_removes_no_later_increment` and `test_snapshot_that_follows_a_deletion_in_the_target_is_refused`. The seeds restore deletions under traffic.
