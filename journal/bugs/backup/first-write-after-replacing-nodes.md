# A restore returned purged rows after an upgrade that replaced the nodes

**Found by** a model's reading of the [previous fix](first-write-dated-at-upgrade.md).

**Symptom.** New nodes copied a table's tombstones from an earlier release, and purged them. A restore of an older snapshot of another table into it returned the rows.

**Cause.** A new node loads no earlier `purge_state`. It learns the fence of its sources, and dated the first write at that fence.

**Fix.** Below feature level 4, a round dates a first write at the table's creation, or at 0 if the process has not seen that. When the level reaches 4, a node records 0 for each table that has data and no hold.
Both only lower the time, so they admit no restore that was refused.

**Cost.** A table that is first written during the upgrade refuses a snapshot older than `gc_grace_seconds`.

**Open.** The time is still late if no round follows the copy during the upgrade, and every replica restarts just as the level rises. No test shows that.

**Tests.** `RestoreAfterUpgradeTest.ReplacedNodesReturnNoPurgedRow` and `RoundDuringTheUpgradeDatesCopiedDataAtTimeZero`. They emulate the state that a node learns from an earlier release.
