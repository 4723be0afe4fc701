# An emptied store was imported as intact during a change of the core count

**Found by** `CoreCountTest.StoreThatIsLostDuringAnInterruptedMoveIsCopiedAgain`, when an experiment changed its timing.

**Symptom.** A move to another core count was interrupted, and a retired store lost its files but kept its directory. The node served without those rows, and recorded no loss.

**Cause.** The import checked only that the directory exists, and opened it as a new store.

**Fix.** A retired store without files counts as lost, as an [active one](../storage/missing-sstable-directory.md) does. No intact store lacks files: the inspection before its retirement creates a manifest even for one that was never opened.

**Cost.** None.

**Tests.** `CoreCountTest.StoreThatIsEmptiedDuringAnInterruptedMoveIsCopiedAgain`, and `SecondChangeBeforeTheNewStoresAreCreatedRecordsNoLoss` against a false loss.
