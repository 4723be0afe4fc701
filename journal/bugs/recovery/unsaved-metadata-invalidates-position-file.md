# A kill during a schema change counted as a reboot

**Found by** a model that tested restarts on slow disks.

**Symptom.** One of three nodes was down. A second, whose sync took 80 ms, was killed during schema changes. It then waited for `confirm-disks`, although it had its position file.

**Cause.** Metadata is published after 100 ms even if its save has not ended, and that invalidated the whole position file.

**Fix.** The file records the unsaved epoch, in a word that was padding. The next start waits up to 3 s for that epoch before it admits peers or assesses its disk, and invalidates the file only if it does not get it. The record lasts until that epoch is saved. An unsaved address claim still invalidates the file, because its revision has no meaning in another process.

**Why no write is missed.** The log and manifest positions prove that the data is complete, and a store keeps the data of tables that its metadata lacks. The node serves nothing with older metadata than its last process used.

**Test.** `test_process_that_was_killed_during_a_schema_change_serves`, `PositionEvidenceTest.UnsavedMetadataEpochIsRequiredUntilItIsSaved`.
