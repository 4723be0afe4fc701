# migrate copy made permanent rows expire

## How it showed

An independent model that tested the operator's tools wrote a row without a TTL, and then a value with one, to both tables. After a copy, the row expired with its value in the target.

## Cause

CQL cannot read a row marker, so the copy assumes one. It had the timestamp of the oldest value, and replaced the real one.

## Fix

An assumed marker has the timestamp of the oldest value minus 2^62, below that of a dual write and of a key-only row.

The first attempt gave every marker the timestamp -1. An independent model that tested the fixes showed that the markers of two copies then tied, so the longer TTL won,
and rows outlived those of the source. No release had this.

## Cost

An earlier deletion of the row in the target also covers it. If the later `INSERT` reached only the source, the copied row ends with its last value.
A copy also cannot replace the marker of an earlier dual write: in CQL, a missed `INSERT` looks like an `UPDATE`, which keeps the marker.

## Tests

`test_copy_keeps_the_row_marker_of_a_dual_write` and `test_second_copy_replaces_the_assumed_row_marker`.
`test_copy_replaces_the_marker_of_an_older_dual_write` is an expected failure.
