# A hold that was learned from a peer hid a purge

**Found by** a model that read the code; a simulation confirmed it.

**Symptom.** An interrupted restore left its hold on one node. The others purged deletions under a lowered `gc_grace_seconds`, and then merged that node's purge state.
After a raise of the option, a restore returned the deleted rows.

**Cause.** Only a requested hold [recorded the horizon](restore-into-live-table.md#holds) before it. The raise saw a horizon of 0.

**Fix.** A merge records it too, for the tables that may have had data on the node. Other nodes record nothing, since their horizons would make a restore into a new table fail.

**Cost.** None.

**Test.** `PartialHoldTest.HoldThatIsLearnedFromAPeerHidesNoPurge`.
