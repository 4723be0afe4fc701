# A restore returned rows that were deleted before the upgrade, and purged after it

**Found by** an independent model that tested the operator's tools.

**Symptom.** 0.2.0 truncated and restored a table, and got deletions. The upgraded nodes purged them, and a second restore returned the rows as `complete`.

**Cause.** The [first write](restore-into-live-table.md) of a table is dated at the previous fence, on the premise that the table was empty then. An earlier release raised its fence without that check.

**Fix.** A node that loads a `purge_state` of an earlier version records time 0 for each table that has data and no hold.

**Cost.** Such a table refuses a snapshot older than `gc_grace_seconds`, even if its first write was recent.

**Test.** `PurgeBetweenSnapshotsTest.DeletionBeforeTheUpgradeReturnsNoPurgedRow`.

## Empty and held tables

**Symptom.** A table that the earlier release had purged until it was empty had no record, so a restore returned its deleted rows. Nor had a table with a hold.

**Fix.** At each start below feature level 4, and when that level is reached, a node records time 0 for every table that has a purge horizon.

**Cost.** Nothing that an earlier release stores tells such a table from one that was never written. So that one too refuses a snapshot of 0.1.0, or older than `gc_grace_seconds`, until it is truncated.
A restore of such snapshots that spans a step of the upgrade must start again. `RestoreAfterUpgradeTest.KnownIssueUnwrittenTableRefusesAnOldSnapshot` is an expected failure.
Recording the horizon of the upgrade instead would admit later snapshots, but needs a new version of `purge_state`.

**Tests.** `RestoreAfterUpgradeTest.TableThatWas*AtTheUpgradeReturnsNoPurgedRow` and `EmptyTableIsRecordedBeforeTheUpgradeEnds`.
