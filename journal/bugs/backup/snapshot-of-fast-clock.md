# A snapshot from a fast clock returned deleted rows

**Found by** an independent model that followed the leads of other testers.

**Symptom.** A node whose clock was an hour ahead took a snapshot. Its restore into the live table, without a flag, revived 100 of 100 purged rows.

**Cause.** The local clock dated the snapshot, so it seemed to include the deletions of the next hour.

**Fix.** A snapshot needs a verified clock, and the median of the clocks limits its delivered time. With `--allow-stale-schema` it is taken anyway, and only the purge horizon vouches for its deletions. A snapshot of an earlier release that is still dated in the future counts as older than every deletion.
Subtracting a second margin instead of using the median was rejected: with `gc_grace_seconds = 0`, snapshots that start seconds apart would outdate each other.

**Cost.** A node that refuses writes for its clock also refuses snapshots. The wrong date of an old snapshot cannot be detected once it has passed.

**Test.** `ClusterRestoreTest.SnapshotOfAFastClockReturnsNoPurgedRow`.
