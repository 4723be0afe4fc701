# A hidden position file of 0.4.0 vouched for an old disk

**Found by** an independent model that attacked the fix for hidden position files.

**Symptom.** The upgrade moved a node into another mount namespace. It later returned to the first one with an image from before the upgrade, and 80 of 80 `QUORUM` reads were stale.

**Cause.** A start compares its runtime directory with the recorded one, and 0.4.0 recorded none.

**Fix.** Without that record, a start counts as a move if the position file of the last process is absent. So an upgrade with a reboot waits for the same neighbors as a move, once.

**Test.** `test_upgrade_without_the_earlier_position_file_counts_as_a_move`.
