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

That check needed a receipt or lowered data in the target, so it missed four cases. They were fixed later:

| Case | Fix |
|---|---|
| A cluster restore by 0.4.0, which left no receipt | Its purge hold is permanent. A hold that no receipt from feature level 6 accounts for counts as such a restore. A restore of the table's own backup passes the doubt on in its receipt. |
| Restores of two backups that start together | `CounterRestoreLocks`. Receipts that are written before the check were rejected, because a refused restore would leave one on five nodes. |
| The second restore is a cluster restore | It runs the same check, and leaves a receipt for its counter tables. |
| After a restore that added nothing, the first snapshot of a backup with restored data was accepted, and the others were refused | A receipt records which other receipts its scan has found void. Refusing the first snapshot too was rejected: the restore is correct. |

A comparison of the group ids in the target and the backup would need no receipts. It was not built, because it misses a cell that the later backup has deleted.

**Cost.** The restore of a counter table asks all nodes for their receipts, locks and purge states. Unless the receipts name only the same source, it scans the target, and perhaps reads the backup twice.
The refusal also covers unrelated tables if one has restored data, and a table into which 0.4.0 has restored only its own backup.

**A rolled-back origin.** A table was restored into a second one, was rolled back, and then got the second one's backup. Its own earlier totals hid the later ones.
If the target has data of its own, the restore now reads the partitions for which the backup has restored data, and is refused if a timestamp would select the earlier version of a cell.
That reads the backup twice. The test is `test_restore_into_the_rolled_back_origin_is_refused`.

**Tests.** `CounterRestoreTest.*`, `test_snapshots_from_before_and_after_a_restore_are_not_merged`, `test_restore_of_an_earlier_release_is_not_continued` and `test_snapshot_after_a_cluster_restore_of_an_earlier_release`.
