# A disk loss prevented the resumption of a restore

**Found by** an independent model that tested backups.

**Symptom.** After the rebuild of another node, a table that was seconds old "may have purged deletions". It showed within 2 to 8 rebuilds.

**Cause.** An emptied disk lacks the marker of tracked first writes. Its node therefore took the rows that a backlog had just delivered for data of an early release, and dated them at 0.

**Fix.** A node that starts without a purge state and without rows, in a cluster that tracks first writes, only writes the marker.

That passed the original case, 25 rebuilds. A simulation with a slow disk then showed a second path: a purge round reached the node before its rebuild had learned the hold, and dated the rows at its fence of 0. A node without a purge state now fetches the holds of the oldest peer that answers, and rounds wait for that.

**Failed attempt.** The node refused a round that would date a table which it did not serve. After a join, that stopped all rounds of a healthy cluster.

**Cost.** None. If that peer is no replica of the table, it lacks the hold, and the needless refusal can still occur.

**Test.** `ClusterRestoreTest.RestoreResumesAfterARebuild`.
