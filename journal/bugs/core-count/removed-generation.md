# A node serves empty after the loss of a whole retired generation

**Found by** an independent model that tested changes of the core count. Release 0.2.0 has it too.

**Symptom.** A change of `cores` was killed after the retirement, and `retired<id>` was removed. The node started without a recorded loss,
and `QUORUM` reads through it missed 300 of 300 rows until a repair.

**Cause,** from reading. Only that directory records that stores await their import.

**Open.** No fix was tried. While the recovery state shows a layout change without saved positions, the absence of any generation could count
as a total loss. That must exclude a crash before `retiring` exists, and a change that an earlier release began.

**Test.** The expected failure `CoreCountTest.KnownIssueRemovedGenerationRecordsNoLoss`.
