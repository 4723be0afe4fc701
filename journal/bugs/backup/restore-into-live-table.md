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

Another independent model lowered `gc_grace_seconds`, compacted, and raised it again, which hid the purge from both checks. When a node sees the option rise, its purge state now keeps the table's horizon.

## The first restore into another table

A new or truncated table never had the rows, but it can have purged a deletion of their keys. After the purge its store looks like one that was never written, and a refusal
by the horizon alone would hit every restore into a new cluster with a short `gc_grace_seconds`.

A replica therefore records the trace before the purge. When a round raises its fence or horizon, it looks for tables that have data and no hold. For each it saves, with
that raise, a time before the first write: its previous fence, or the table's creation. A restore is refused only if the table's horizon has passed both that time and the snapshot.

Memtables do not know their oldest tombstone, so any write counts. Purges by an earlier release are not recorded, and stay undetected for `gc_grace_seconds` after the upgrade, or for ever in an empty table.

## Holds

An independent model that tested restores found that a hold, which sets the horizon to 0, hid earlier purges from that record. Conversely, the second snapshot of a backup was refused
although the hold of the first had stopped all purging. Once all nodes are upgraded, a replica records the table's horizon when a hold starts.

**Failed attempt.** At first only that horizon counted while the hold lasted. During an upgrade a hold records none, so the horizon of an earlier raise of `gc_grace_seconds` counted instead,
and an independent model that tested upgrades restored purged rows. That was undone, so the needless refusal remains. Telling the two records apart needs a new format.

A snapshot that is taken beside a down replica before the first purge round has no bound on the age of the deletions that it lacks, so its own table refused it after that round.
The time of the first write now bounds them there too, since the [creation times are durable](restart-loses-creation-time.md). It is 0 for a table from an earlier release.

## Cost

One more request to each replica. `purge_state` has version 3. A restore into the snapshot's own table, or another that clients have written, is refused after `gc_grace_seconds`, also if nothing was deleted.

## Tests

`PurgeBetweenSnapshotsTest.RestoreIntoTheLiveTableReturnsNoPurgedRow`, `PurgeUnderATemporaryGraceIsRemembered`, `RestoreAfterTheEndOfTheHoldReturnsNoPurgedRow` and `BackupUnderTheSnapshotOfALaterTruncateIsNotComplete`.
`FirstRestoreIntoAnotherTableReturnsNoPurgedRow` and `OldSnapshotIsRestoredIntoATableWithOnlyRecentWrites` cover the first restore. Three tests that merge into a live table after a purge round now pass the flag.
`HoldDoesNotHideAPurgeUnderATemporaryGrace` and `HoldWithoutARecordedHorizonHidesNoPurge` cover holds. `SnapshotBesideAnIsolatedReplicaIsRestoredAfterTheFirstRound` covers that bound. Expected failure: `KnownIssueRestoreIntoTheLiveTableIsRefusedUnderItsHold`.
