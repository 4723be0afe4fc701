# An intact backup from around the first purge round was incomplete

**Found by** an independent model that tested the operator's tools.

**Symptom.** Two nodes take their snapshots beside a down replica before the cluster's first purge round, and the third after that round. Nothing was deleted, and all rows are restored
into an empty table, but `check-restore` says `incomplete` and names the first two snapshots as outdated. No flag overrides that.

**Cause.** `record_delivered_times` records the horizon 0 for a range that is not caught up and has had no purge round. `may_have_purged` is then true for any later horizon, however new the table is.
The refusal to restore such a snapshot into the live table had the same cause, and [is fixed](restore-into-live-table.md#holds).

**Fix.** A snapshot beside a down replica cannot ask all replicas for the table's first write. But the alarm needs a later snapshot with a horizon, and that one can.
It records the first write of each table that no restore has written, and no deletion before that counts. If it too is taken beside a down replica, the alarm remains.

**Cost.** Each snapshot sends one more request to each other replica. The manifest has version 8.

**Tests.** `PurgeBetweenSnapshotsTest.SnapshotsAroundTheFirstPurgeRoundAreComplete` and `SnapshotFromBeforeTheFirstPurgeRoundCanBeOutdated`.
