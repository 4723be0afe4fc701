# A failing backup did not end

**Found by** an independent model that tested backups.

**Symptom.** With 14 nodes and one segment that lacked its level, the command still ran after 230 s.

**Cause.** It waited for all nodes to fail, but the same few took the job again.

**Fix.** Each segment has a state and a deadline, a minute after its first failure. A retry goes to a node that has not failed it.

**Cost.** None.

**Test.** `LargeClusterBackupTest.SegmentWithoutItsLevelEndsTheCommand`.
