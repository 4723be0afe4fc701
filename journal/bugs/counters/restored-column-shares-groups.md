# The restore of a dropped counter column replaced later increments

**Found by** an independent model that tested the operator's tools. It is a regression of the [lineages](../../design/counter-lineages.md).

**Symptom.** A counter column was saved, dropped, added again, incremented and restored. It had 10000 instead of 10003, or 10 instead of 3010. A restored `DELETE x` also hid the new increments.

**Cause.** A group id did not depend on the column. The shards of both columns had equal paths, so the higher version won. The new groups are also dated before the dropped column's recent tombstones.

**Fix.** The group id includes the column id. A snapshot is refused if it has a deletion of the dropped column. The first version searched the table for hidden totals, which missed an increment between that check and the write.
Changing the ids during the restore was rejected: a snapshot of the restored column would then count the same increments a second time.

**Cost.** One hash for each counter in a round. Such a snapshot is also refused if the new column has no increments.

**Tests.** `CounterGenerationTest.*DroppedColumn*`.
