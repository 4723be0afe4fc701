# migrate copy made permanent rows expire

## How it showed

An independent model that tested the operator's tools wrote a row without a TTL, and then a value with one, to both tables. After a copy, the row expired with its value in the target.

## Cause

CQL cannot read a row marker, so the copy assumes one. It had the timestamp of the oldest value, and replaced the real one.

## Fix

An assumed marker has the timestamp -1, below that of a dual write and of a key-only row.

## Cost

An earlier deletion of the row in the target also covers it. If the later `INSERT` reached only the source, the copied row ends with its last value.

## Tests

`test_copy_keeps_the_row_marker_of_a_dual_write`.
