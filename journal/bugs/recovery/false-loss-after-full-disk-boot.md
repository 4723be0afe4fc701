# A run on a full disk made the next start count as a rollback

**Found by** the simulation: seed 2149 at f1f9ac03, and seed 35123 at 21aa0b07.

**Symptom.** During a replacement, a node started on a full disk, and was stopped before it had space. At its next start it declared a total loss, although its disk
was intact. Its rebuild then waited for `accept-data-loss` or `cancel-topology-change`, and the replacement waited for the rebuild.

**Cause.** `DiskVerifier::handle_observation` answers even if it cannot save that the boot was witnessed. The next start drops that boot, which a witness then reports.

**Failed attempts.** Keeping the boot [hid a real rollback](incomplete-witness-verifies-disk.md). 0.2.0 refused the observation, which made restarted peers wait.

**Fix.** The [boot number](copy-from-before-a-detected-rollback.md) now reveals that rollback, so every boot is kept.

**Test.** `FullDiskBootTest.NextStartReportsNoLoss`.
