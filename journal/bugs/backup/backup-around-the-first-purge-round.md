# An intact backup from around the first purge round is incomplete

**Found by** an independent model that tested the operator's tools. It is open.

**Symptom.** Two nodes take their snapshots beside a down replica before the cluster's first purge round, and the third after that round. Nothing was deleted, and all rows are restored
into an empty table, but `check-restore` says `incomplete` and names the first two snapshots as outdated. No flag overrides that.

**Cause.** `record_delivered_times` records the horizon 0 for a range that is not caught up and has had no purge round. `may_have_purged` is then true for any later horizon, however new the table is.
The refusal to restore such a snapshot into the live table had the same cause, and [is fixed](restore-into-live-table.md#holds).

**Open.** That fix asks all replicas for the table's first write, and a snapshot beside a down replica cannot. Its own node may have seen the table's creation late. The error is a false alarm, whereas a wrong bound would report a restore that returns deleted rows as `complete`.

**Test.** `PurgeBetweenSnapshotsTest.KnownIssueSnapshotsAroundTheFirstPurgeRoundAreIncomplete`, an expected failure.
