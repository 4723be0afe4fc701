# A snapshot filled the disk

**Found by** a tester who followed the manual, on real processes.

**Symptom.** `snapshot` ran on all nodes with disks two thirds full. It wrote until ENOSPC, and about 170 `QUORUM` writes failed.

**Cause.** Only automatic snapshots checked the free space.

**Fix.** Each core checks after every 256 KiB, and fails above the reserve of writes. The size of an incremental snapshot is not known in advance, so a check at the start would refuse snapshots that fit.

**Cost.** A snapshot that would leave less than 1.25 reserves fails.

**Test.** `test_snapshot_does_not_fill_the_disk`.
