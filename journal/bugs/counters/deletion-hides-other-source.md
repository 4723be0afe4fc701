# A deletion in one restored table hid the increments of another

**Found by** an independent model that tested the operator's tools. It is a regression of the [lineages](../../design/counter-lineages.md); 0.4.0 restored the sum.

**Symptom.** After `x += 1000`, `DELETE`, `x += 5`, `TRUNCATE`, `x += 100` and `TRUNCATE`, undoing both truncations gave 5 instead of 105, and `complete`. So did two tables that were restored into a third.

**Cause.** A group is dated at the settled limit or the start of its lineage, and nothing raises it above the tombstones of another table. The restore lowers both sources equally.

**Fix.** The restore of the second source is refused, in either order, if a deletion of one would remove a total of the other and precedes that one's snapshot. A later deletion still removes it, as in any table.
The increments are not merged. Omitting the tombstones would revive the cells of a lagging replica's snapshot, and with a separate shift for each source, one source's deletions would hide all of the other. Neither was built.

**Cost.** A restore into a counter table with data of another source scans that table, and reads it for each partition with a deletion. If the table has restored deletions, it reads it for every partition.
A cluster restore into such a table needs `--allow-purged-deletions`, which skips this check.

**Tests.** `CounterGenerationTest.IncrementsThatARestoredDeletion*` and `DeletionThatWouldHide*`. `DeletionOfALaterGeneration*` is their control.

**Two gaps**, which an independent model found by attacking that fix. Release 0.4.0 restored the sum in both.

| Gap | Fix | Test |
|---|---|---|
| During the upgrade, a leader dated groups in the past while restores lowered nothing and checked nothing. Undoing one `TRUNCATE` gave 5 instead of 105 | Before level 6, a group is not before the process's first increment of its table. A refusal would miss the restore on a node of 0.4.0 | `test_undone_truncation_hides_no_increment_during_the_upgrade` |
| A deletion from a client that was 20 s fast seemed to follow the other snapshot, and passed both checks | A timestamp up to `purge_margin_s` after a snapshot counts as before it: in the target if its deletion time marks a wrong clock, and in another source unless that is newer and has the later snapshot | `CounterGenerationTest.DeletionFromAFastClock*` |

The first version counted every deletion of the target in those five minutes, and refused the restores of two existing tests. So a coordinator now adds 2 s to the deletion time of a timestamp that is over 100 ms ahead.
A restore renews deletion times, so that mark is lost between sources. Their exception keeps the undoing of two truncations possible, but also admits a newer table that existed beside the other.
Dating each group at the present before level 6, as 0.4.0 does, would also cover a restore into another table. It was rejected by reasoning: a static total would get a raised shard for each new row, and fail at 16,384.

**Three more gaps.** The same model found the first, and the other two were left open by the fix above. Each is now a refusal.

| Gap | Fix | Test |
|---|---|---|
| A cluster restore's receipt had no columns, so a later snapshot with a column that was added again counted as the same source. It gave null instead of 100 | The receipt has the ids and names | `CounterRestoreTest.DeletedColumnOfAClusterBackup*` |
| The exception for a newer table with a later snapshot admitted a deletion from a fast clock | The exception is removed | `CounterGenerationTest.DeletionFromAFastClockHidesNoIncrementOfAnOlderTable` |
| Before level 6, nothing checked a restore into another table | The target must be empty, or have only the receipts of this backup | `test_merge_is_refused_during_the_upgrade` |

**Their cost.** Undoing two truncations is refused if the second generation deleted a counter of the first within `purge_margin_s`. The control `DeletionOfALaterGeneration*` now waits that long.
During the upgrade, a merge is refused even without a deletion, and so is a second backup of one source. A search for hidden totals was rejected by reasoning:
with unchanged timestamps, it would refuse the snapshots of one backup if a deletion came between them.

**Still open.** A node of 0.4.0 checks nothing. A coordinator whose clock is as fast as the timestamp marks no deletion time.
Counting all of the target's deletions for `purge_margin_s` would cover that, but refuses a single source after an ordinary deletion, as in `test_snapshot_that_follows_a_deletion_in_the_target_is_refused`.
