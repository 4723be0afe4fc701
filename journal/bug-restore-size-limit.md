# A value at the size limit could not be restored

## How it showed

An independent model that tested limits stored the largest accepted value in a row with a TTL. The restore stopped there, after 26 of 100 rows.

## Cause

The restore wrote the cell together with the row's marker, which another write had stored.

## Fix

A mutation that is too large is written as two: its markers and tombstones, and its cells. If one is still too large, the restore continues, and
fails at its end with the token. Always splitting was rejected, because repair shares that code and would show a row without its value.

## Cost

None. A range tombstone whose two bounds come from different deletions, and together exceed the limit, still needs a larger `memory_per_core`.

## Tests

`RestoreTest.ValueAtTheSizeLimitIsRestoredBesideARowMarker`. Expected to fail: `RestoreTest.RangeDeletionsWithLargeBoundsAreRestored`.
