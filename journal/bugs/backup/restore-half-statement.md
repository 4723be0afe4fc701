# A restore had the values of a statement without its nulls, or was falsely incomplete

## How it showed

An independent model that tested backups ran `SET a = 2, b = null` between two snapshots of a backup. The restored row had the new `a` and the old `b`, and was `complete`.
It also got `incomplete` for correct restores. Its scripts were lost; the tests reproduce the first report, and two causes of the second.

## Cause

1. The later snapshot omitted the purged tombstone. Only tables with a multi-cell column were [checked](purge-between-snapshots.md) for that.
2. A snapshot omitted what became purgeable while it ran, so every long backup of a table with a short `gc_grace_seconds` was suspect.
3. The default name was the time of the command, but counted as a default only if it was the time of the start. Two snapshots that started late formed a backup of their own.

## Fix

A snapshot freezes the horizons of its node, for its own reads and for compaction. Snapshots that start within `gc_grace_seconds` plus `purge_margin_s`
therefore lack no tombstone, however long they take. For later starts, a table with two or more columns outside its key is checked too. The default name is the time of the start.

Rejected: making the peers keep their tombstones until their own snapshots. No node knows whether one will follow.

## Cost

A node purges nothing new during its snapshot. A purged tombstone leaves no trace, so snapshots that start far apart are `incomplete` even if nothing was deleted.

## Tests

`PurgeBetweenSnapshotsTest.StatementWithoutItsNullIsNotComplete` and `SlowSnapshotsThatStartTogetherKeepTheirTombstones`; `RestoreTest.DefaultNamesFormOneBackupIfSomeSnapshotsStartLate`.
