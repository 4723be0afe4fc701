# An unreadable sector in a state file stopped the node or its peers

**Found by** an independent model that tested the storage engine.

**Symptom.** EIO in any of eight state files ended every start. In `catch_up_cursors` it stopped the replay for ever, so restarted peers
never became ready.

**Cause.** Only the log, the manifest and SSTables turned an unreadable sector into a failed checksum.

**Fix.** `read_whole_file` does so too. A reserve file is no evidence that the disk works, because its blocks are unwritten; a directory
without another file uses one below it.

The evidence was at first only the first sector of another file, so the start failed if all of those were unreadable. It is now any sector that is not all zeros.

**Cost.** None. If no written sector of a directory is readable, that still counts as a failing disk, and the start fails: another directory may be on another disk.

**Tests.** `SalvagingReadTest.WholeFileLosesABadSectorButNothingOnAFailingDisk`, `CommitLogTest.UnreadableFirstSectorsOfAllSegmentsAreReportedAsALoss`.
