# A new store that was lost during a change of the core count served as intact

**Found by** an independent model that tested changes of the core count.

**Symptom.** A node was killed after it had removed retired stores, and a new store lost its files. The node recorded no loss, and `QUORUM` reads found 1,981 of 3,000 rows.

**Cause.** From the start of the change until its end, the recovery state described no store, although the new ones have the only copy from the first removal on.

**Fix.** Before each removal, the synced positions of the new logs go into `RecoveryState::layout_change_positions`. A start requires these stores and positions, before an import appends to the logs. A further retirement clears the field before it moves a store, so the field never describes stores that do not exist yet.

**Cost.** One synced replacement of `recovery_state` for each group of imported stores, and a field in its version 4. A start after an interrupted change reads the new logs once more. Other starts are unchanged.

**Tests.** `CoreCountTest.NewStoreThatIsLostAfterTheImportIsCopiedAgain`, `NewLogThatIsLostAfterTheImportIsCopiedAgain`, and `CrashesAndPowerLossesRecordNoLoss` against a false loss.
