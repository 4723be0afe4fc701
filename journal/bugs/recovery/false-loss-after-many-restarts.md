# Intact nodes declared a total loss after 32 restarts

**Found by** independent models that tested membership and recovery.

**Symptom.** A node was down, or shared no range, while its peers restarted 33 times. When it observed them again, they took all their ranges out of
reads, and a table with one replica waited for the operator.

**Cause.** The history kept the last 32 boots, and a position of any other counts as lost.

**Fix.** The history also keeps the last two boots that each witness was told of, until that witness is removed. Two, because it may stop before it
has saved the newer one.

**Rejected.** Trusting a position from before the history: enough restarts would hide a rollback.

**Cost.** At most two more boots and 32 bytes for each witness in the state file. A witness whose own disk is rolled back by more than 32 of a peer's
boots still causes a needless comparison, and so does one that has been absent since before the upgrade.

**Tests.** `WitnessTest.WitnessThatReturnsAfterManyRestartsReportsOnlyARealRollback`, `WitnessTest.NodesThatShareRangesAgainAfterManyRestartsReportNoLoss`.
