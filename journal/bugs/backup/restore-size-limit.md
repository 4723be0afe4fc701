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

If the bounds have a large common prefix, so has every boundary between them. The rest of the range's own deletion lies under adjacent tombstones that are at least as new,
so the restore extends the range under those to their shortest bounds. That deletes nothing else, and is no larger than the deletion was.
The adjacent tombstones may be in any record, so a core that has met such a range reads its files a second time. Collecting them in the first pass
was built and dropped: it missed those in the base of an incremental snapshot.

## Cost

None without such a range. With one, the second pass, and memory for the range tombstones of its partition.

## Tests

`RestoreTest.ValueAtTheSizeLimitIsRestoredBesideARowMarker` and `LargeBoundRestoreTest.*`.
