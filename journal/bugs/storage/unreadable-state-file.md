# An unreadable sector in a state file stopped the node or its peers

**Found by** an independent model that tested the storage engine.

**Symptom.** EIO in any of eight state files ended every start. In `catch_up_cursors` it stopped the replay for ever, so restarted peers
never became ready.

**Cause.** Only the log, the manifest and SSTables turned an unreadable sector into a failed checksum.

**Fix.** `read_whole_file` does so too. A reserve file is no evidence that the disk works, because its blocks are unwritten; a directory
without another file uses one below it.

The evidence was at first only the first sector of another file, so the start failed if all of those were unreadable. It is now any sector that is not all zeros.

**Cost.** None. If no written sector of a directory is readable, that still counts as a failing disk, and the start fails: another directory may be on another disk.

**Why that stays.** Run 1: all sectors of the directory are lost for good. Run 2: the device that holds them is detached, and returns. Every read has the same result in both, and
a salvage in run 2 discards intact data, perhaps on all replicas that share the storage. Two other kinds of evidence were considered, and not built. A readable directory of the same filesystem may be on another
member of a concatenated volume. A probe that is written and read back also succeeds on a volume that loads its old blocks from an unreachable snapshot.

**Failed attempt.** Taking control files also from the parent directory made the read of `SalvagingReadTest.KnownIssue*` succeed. It was undone: in run 2 both copies of a
manifest would count as damaged, and that start frees all SSTables of the core before it has reached any replica.

**Tests.** `SalvagingReadTest.WholeFileLosesABadSectorButNothingOnAFailingDisk`, `CommitLogTest.UnreadableFirstSectorsOfAllSegmentsAreReportedAsALoss`.
