# A restore of a later snapshot added none of its increments

**Found by** an independent model that attacked the fix for [restored deletions](restored-deletion.md), which had caused it. No release had this bug.

**Symptom.** A table was saved with 100, and again with 150 after a `TRUNCATE` and a restore. Both snapshots were restored into one new table, which then had 100. The same happened if release 0.4.0 had restored the first snapshot.

**Cause.** Each restore into another table id lowers the timestamps by 2^52. The older version of a cell had been lowered fewer times, so it won.

**Fix.** `check_counter_sources` refuses the second restore before it writes. Receipts record whether a restore lowered the timestamps.

Three ways to merge such snapshots were rejected by reasoning, and none was built:

| Option | Verdict |
|---|---|
| Lower only the timestamps that are not yet lowered | A restored tombstone would then cover later increments, in the plain restore of a single backup |
| Merge equal counter paths by value | With a tombstone between the two timestamps, the result depends on the order of the merges |
| Give a restored cell the timestamp that it has in the target | The tombstones of one snapshot still cover the wrong cells of the other |

**Cost.** The restore of a counter table asks all nodes for their receipts. Unless those name only the same source, it scans the target, and perhaps reads the snapshot twice.
The refusal also covers unrelated tables if one has restored data, and a snapshot with restored data that follows a cluster restore of the same table.

**Open.** The check needs a receipt or lowered data in the target. It misses a cluster restore by release 0.4.0, a target that is the rolled-back origin of the snapshot's restored data, and restores of two backups that start together.
A cluster restore into a table with data, which needs `--allow-purged-deletions`, does not run it.

**Tests.** `test_snapshots_from_before_and_after_a_restore_are_not_merged` and `test_restore_of_an_earlier_release_is_not_continued`.
