# A disk loss prevented the resumption of a restore

**Found by** an independent model that tested backups.

**Symptom.** After the rebuild of another node, a table that was seconds old "may have purged deletions". It showed within 2 to 8 rebuilds.

**Cause.** An emptied disk lacks the marker of tracked first writes. Its node therefore took the rows that a backlog had just delivered for data of an early release, and dated them at 0.

**Fix.** A node that starts without a purge state and without rows, in a cluster that tracks first writes, only writes the marker.

**Cost.** None.

**Test.** `ClusterRestoreTest.RestoreResumesAfterARebuild`.
