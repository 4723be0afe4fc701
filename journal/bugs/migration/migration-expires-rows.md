# migrate copy made permanent rows expire

## How it showed

An independent model that tested the operator's tools wrote a row without a TTL, and then a value with one, to both tables. After a copy, the row expired with its value in the target.

## Cause

CQL cannot read a row marker, so the copy assumes one. It had the timestamp of the oldest value, and replaced the real one.

## Fix

An assumed marker has the timestamp of the oldest value minus 2^62, below that of a dual write and of a key-only row.

The first attempt gave every marker the timestamp -1. An independent model that tested the fixes showed that the markers of two copies then tied, so the longer TTL won,
and rows outlived those of the source. No release had this.

The same model then showed that a second copy after an `UPDATE` with a TTL replaced a permanent marker by an expiring one.
Now a marker without a TTL has the timestamp -1, above all expiring ones. For an expiring one the copy reads the target. If that has the value, it has
received the write itself, so the marker gets a timestamp below all earlier ones, and counts only if there is none.

## Cost

One read of the target for each row whose oldest value expires. An earlier deletion of the row in the target also covers an assumed marker.
If a later `INSERT` reached only the source, the copied row ends with its last value, or keeps its key if it had a permanent marker.

## What no copy over CQL can do

Each of these pairs leaves two sources that answer every query alike at the time of the copy, but differ later. Only a reader of the source's SSTables could tell them apart.

| One source | The other | They differ after |
|---|---|---|
| `INSERT` of a value | `UPDATE` with the same timestamp and TTL | The value is deleted or expires |
| A deletion | No write | A write with an older timestamp |
| An append whose dual write is on its way to the target | An append from before the dual writes, which the application repeats with the same timestamp | The target receives the append |

So an `UPDATE` with a shorter TTL that the target did not receive still shortens an expiring marker.

## Tests

`test_copy_keeps_the_row_marker_of_a_dual_write`, `test_second_copy_replaces_the_assumed_row_marker` and
`test_second_copy_keeps_the_row_marker_after_an_update`, whose cases also held once with Cassandra 5 as the source.
`test_copy_replaces_the_marker_of_an_older_dual_write` is an expected failure.
