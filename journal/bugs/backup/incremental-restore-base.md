# An incremental restore chose a base without data files

## How it showed

An independent model that tested the operator's tools kept only the manifest and the index of a base, and copied the whole base back under another name. The restore failed.

## Cause

It took the first directory with the base's id.

## Fix

Snapshots with all their data files are preferred. `list-snapshots` also checks the index of an incremental snapshot.

## Cost

None.

## Tests

`RestoreTest.IncrementalSnapshotNeedsItsIndexAndOneCompleteCopyOfItsBase`.
