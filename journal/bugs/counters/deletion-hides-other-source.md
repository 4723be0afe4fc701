# A deletion in one restored table hid the increments of another

**Found by** an independent model that tested the operator's tools. It is a regression of the [lineages](../../design/counter-lineages.md); 0.4.0 restored the sum.

**Symptom.** After `x += 1000`, `DELETE`, `x += 5`, `TRUNCATE`, `x += 100` and `TRUNCATE`, undoing both truncations gave 5 instead of 105, and `complete`. So did two tables that were restored into a third.

**Cause.** A group is dated at the settled limit or the start of its lineage, and nothing raises it above the tombstones of another table. The restore lowers both sources equally.

**Fix.** The restore of the second source is refused, in either order, if a deletion of one would remove a total of the other and precedes that one's snapshot. A later deletion still removes it, as in any table.
The increments are not merged. Omitting the tombstones would revive the cells of a lagging replica's snapshot, and with a separate shift for each source, one source's deletions would hide all of the other. Neither was built.

**Cost.** A restore into a counter table with data of another source scans that table, and reads it for each partition with a deletion. If the table has restored deletions, it reads it for every partition.
A cluster restore into such a table needs `--allow-purged-deletions`, which skips this check.

**Tests.** `CounterGenerationTest.IncrementsThatARestoredDeletion*` and `DeletionThatWouldHide*`. `DeletionOfALaterGeneration*` is their control.
