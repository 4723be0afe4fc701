# A node exits once after a restore of a disk that an empty one had replaced

**Found by** the simulation: seed 68412 at 21aa0b07. The check was wrong, not the server.

**Symptom.** A node rejoined with an empty disk, and then started from a copy of its earlier disk while it reached no member. It exited when it learned of the empty successor's address claim.

**Why that is right.** A cut-off original whose successor is still running gets the same messages, and must stop. Its next start fences the successor and verifies the disk. The packaged service restarts it after 1 s.

**Change.** The simulation allows one such exit after it has restored a copy from before a data loss.

**Test.** `BootHistoryTest.CopyFromBeforeAnEmptyDiskRestartsOnceIfItStartsAlone`. The process [now restarts itself](exit-of-a-copy-from-before-a-move.md) if the successor ran on the same machine.
