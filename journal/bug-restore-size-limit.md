# A value at the size limit could not be restored

## How it showed

An independent model that tested limits stored the largest accepted value in a row with a TTL. The restore stopped there, after 26 of 100 rows.

## Cause

The restore wrote the cell together with the row's marker, which another write had stored.

## Fix

A mutation that is too large is written as two: its markers and tombstones, and its cells. If one is still too large, the restore continues, and
fails at its end with the token. Always splitting was rejected, because repair shares that code and would show a row without its value.

The range between two overlapping deletions has a bound of each. If both are large, it is written as two ranges, which meet after the first component
in which the bounds differ. Repair splits it in the same way.

## Cost

None. If the bounds have a large common prefix, so has every boundary between them, and the restore still needs a larger `memory_per_core`.
The range could be extended under the newer deletions beside it, up to short bounds. That was not built, because those are in other records of the snapshot.

## Tests

`RestoreTest.ValueAtTheSizeLimitIsRestoredBesideARowMarker` and `LargeBoundRestoreTest.*`, of which `KnownIssue*` is expected to fail.
