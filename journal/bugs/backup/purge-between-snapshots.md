# A complete restore returned deleted data after a purge between its snapshots

## How it showed

An independent model that tested the operator's tools took one snapshot on a node that had missed a `DELETE`, and the others after its purge.
The restore returned 20 of 20 deleted rows and was `complete`. Without any fault, a set that was overwritten between the snapshots became the union of both values.

## Cause

A snapshot omits the tombstones below the current horizon. It recorded no horizon, so `check-restore` accepted any distance between snapshots.

## Fix

A snapshot first asks the other replicas to confirm that they have delivered their writes. For each range it records the time before which
it has all deletions (its start less `purge_margin_s` if they confirm, and otherwise its horizon), and the horizon at its end. A restored snapshot is
outdated, and its table `incomplete`, if another may have purged a deletion from after that time. A caught-up snapshot of the same backup is exempt unless the
table has a multi-cell column, because it lacks only deletions from after the start of the backup.

Rejected: a hold at each snapshot would stop purging under daily backups. A comparison of horizons alone would report every slow backup with `gc_grace_seconds = 0`.

[Later](restore-half-statement.md) the exemption was narrowed, and the horizon frozen at the start of a snapshot.

## Cost

`snapshot` waits up to 8 s on a node that is catching up. The manifest has version 5, and `restores` version 3. A purged tombstone leaves no trace, so a table
without deletions can be reported too. Earlier manifests have no horizons, and their purges stay undetected. The restore itself still writes the outdated data.

## Tests

`PurgeBetweenSnapshotsTest.*`.
