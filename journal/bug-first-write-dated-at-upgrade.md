# A restore returned rows that were deleted before the upgrade, and purged after it

**Found by** an independent model that tested the operator's tools.

**Symptom.** 0.2.0 truncated and restored a table, and got deletions. The upgraded nodes purged them, and a second restore returned the rows as `complete`.

**Cause.** The [first write](bug-restore-into-live-table.md) of a table is dated at the previous fence, on the premise that the table was empty then. An earlier release raised its fence without that check.

**Fix.** A node that loads a `purge_state` of an earlier version records time 0 for each table that has data and no hold.

**Cost.** Such a table refuses a snapshot older than `gc_grace_seconds`, even if its first write was recent.

**Open.** A table that the earlier release had purged until it was empty has no record. Recording all tables would refuse restores into those that were truncated for that purpose before the upgrade.
Nor has a table with a hold, since a record would refuse the remaining snapshots of its restore. `RestoreAfterUpgradeTest.KnownIssue*` are expected failures for both.

**Test.** `PurgeBetweenSnapshotsTest.DeletionBeforeTheUpgradeReturnsNoPurgedRow`.
