# One damaged stretch of the log was a new loss at each restart

**Found by** an independent model that tested the storage engine.

**Symptom.** After 256 KiB of the active segment were zeroed once, the core lost all its data at each later clean restart.

**Cause.** Recovery formatted only the page at the end of the log. The next end lay in the same stretch.

**Fix.** After a loss, recovery gives every damaged sector of the reusable segments the checksum of its contents.

**Rejected.** Retiring the segment is forgotten by a restart. Erasing the sectors would destroy valid batches with damaged padding.

**Cost.** Such a start reads those segments once more. Damage that no recovery has met stays latent.

**Tests.** `CommitLogTest.ReportsADamagedStretchOnlyOnce`.
