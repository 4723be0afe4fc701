# A disk copy from before the detection of a rollback passed as intact

**Found by** reading, during the analysis of a [false rollback](false-loss-after-full-disk-boot.md). No simulation seed had shown it.

**Symptom.** A node starts from an old image. A witness without evidence observes it, and the disk is imaged again. A second witness then reveals the rollback. After a reboot
from the second image, the node counted as verified, and a `QUORUM` read missed an acknowledged write.

**Cause.** The second witness replaces its evidence by a position of the present boot. Until the rebuild writes to the commit log, that position equals the one of the second image.
The flag that marked a boot as witnessed separated the images only for the *first* witness.

**Fix.** The boot number rises when a witness reveals a loss, and a disk includes a position only if its record of that boot has at least that number. Witnesses of 0.3.0 store
the number too, which a new field would not have achieved.

**Test.** `BootHistoryTest.CopyFromBeforeTheDetectionOfARollbackIsARollback`, and the planted bug `copy_hides_a_detected_rollback`.
