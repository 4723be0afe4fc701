# A truncated log segment stopped every start

**Found by** an independent model that tested the storage engine.

**Symptom.** After a truncation to a size that is no multiple of 4 KiB, the node exited with "the file ends before offset".

**Cause.** Recovery writes the last batch again in whole disk sectors, and the last of them reached beyond the end of the file.

**Fix.** It omits a partial sector. The segment's marker has already reported the loss.

**Cost.** None.

**Tests.** `CommitLogTest.OpensASegmentThatIsTruncatedWithinADiskSector`.
