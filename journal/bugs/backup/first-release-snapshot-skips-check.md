# A snapshot of 0.1.0 returned purged rows

**Found by** a model that read the code; a simulation confirmed it.

**Symptom.** Its restore into the live table succeeded after the purge of a later deletion.

**Cause.** The [check](restore-into-live-table.md) needs the ranges and the time of a snapshot, which format version 1 lacks, so it was skipped.

**Fix.** Such a snapshot counts as having every range, and as lacking deletions of any age. It has no cluster id, so a table in which no round has found data counts as another table.
The time of its files was rejected as a bound, because a copy raises it.

**Cost.** Its restore into its own table needs `TRUNCATE` or `--allow-purged-deletions`, however recent it is.

**Open.** No earlier release records when a snapshot ended, so what it purged meanwhile is undetected. The only bound, the time of the restore, would make most of its backups `incomplete`.

**Tests.** `PurgeBetweenSnapshotsTest.SnapshotWithoutAnOriginReturnsNoPurgedRow`. Expected failure: `KnownIssuePurgeDuringASnapshotOfAnEarlierReleaseIsUndetected`. Both emulate the earlier formats.
