# One restore disabled the check for deletions in a counter table

**Found by** an independent model that attacked the fix for [restored deletions](restored-deletion.md), which had caused it. No release had this bug.

**Symptom.** The target had a deletion from between two snapshots. After the restore of the earlier one, the later one was accepted, and the deletion hid its increments.

**Cause.** The scan for deletions was skipped if the table had a purge hold from after the snapshot's start. Any restore sets that hold.

**Fix.** It is skipped only if a receipt shows a snapshot that started at least as late.

**Cost.** Several nodes' restores of one backup can scan a target that is older than the backup, instead of the first one.

**Test.** `test_restore_of_an_earlier_snapshot_does_not_admit_a_later_one`.
