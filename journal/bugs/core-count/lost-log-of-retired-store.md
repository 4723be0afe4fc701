# A retired store without its log was imported as intact

**Found by** an independent model that tested changes of the core count.

**Symptom.** A node was killed during the move, and a retired store lost the files of its log. The node recorded no loss, and `QUORUM` reads found 1,514 of 3,000 rows.

**Cause.** The log positions were compared only before the retirement. The checkpoint of a store that has never flushed does not reveal a missing log.

**Fix.** The positions move from [the recovery state](lost-new-store-during-core-change.md) to the generation's file `log_positions`, and each import compares them. The inspection syncs the records that it counts, so a power loss cannot lower a position. A generation without a readable file, such as one of an earlier release, is imported without the comparison.

**Cost.** Two more synced file replacements and one more read of the old logs for each change.

**Tests.** `CoreCountTest.RetiredLogThatIsLostBeforeTheImportIsCopiedAgain`. `StoreThatIsLostDuringAnInterruptedMoveIsCopiedAgain` now syncs its removal, which the following power loss could revert.

**Open.** Without a readable `log_positions`, the loss is still not recorded. No fix was tried. `CoreCountTest.KnownIssueRetiredLogThatIsLostWithItsPositionsRecordsNoLoss` is an expected failure.
