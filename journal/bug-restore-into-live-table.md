# A restore into a live table returned purged rows

## How it showed

An independent model that tested the operator's tools noted it. A row was deleted after a backup, and purged. The restore returned it, and was `complete`.
So was the restore of a backup together with the automatic snapshot of a later `TRUNCATE`.

## Cause

A restore did not compare its snapshot with the horizons of the target. Automatic snapshots, and those of earlier releases, record no horizon.

## Fix

Before it writes, a restore reads the purge state of the replicas. It fails if the snapshot's own table, or a table whose earlier restore's hold has ended,
may have purged a deletion that the snapshot lacks. `--allow-purged-deletions` is for those who want these rows back.

A snapshot without horizons counts as having the greatest that was possible at its start. That is exact for an automatic one, and misses what an earlier release purged while its snapshot ran.

A later tester lowered `gc_grace_seconds`, compacted, and raised it again, which hid the purge from both checks. When a node sees the option rise, its purge state now keeps the table's horizon.

## Still open

The first restore into another table is not checked. Such a table never had the rows, but it can have purged a deletion of their keys. A node cannot tell it from a table that was
never written, since a purge leaves no trace. The refusal would therefore hit every restore into a new cluster with a short `gc_grace_seconds`.

## Cost

One more request to each replica. `purge_state` has version 3. A restore into the snapshot's own table is refused after `gc_grace_seconds`, also if nothing was deleted.

## Tests

`PurgeBetweenSnapshotsTest.RestoreIntoTheLiveTableReturnsNoPurgedRow`, `PurgeUnderATemporaryGraceIsRemembered`, `RestoreAfterTheEndOfTheHoldReturnsNoPurgedRow` and `BackupUnderTheSnapshotOfALaterTruncateIsNotComplete`.
`KnownIssueFirstRestoreIntoAnotherTableIgnoresItsPurges` is an expected failure. Three tests that merge into a live table after a purge round now pass the flag.
