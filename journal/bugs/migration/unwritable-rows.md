# One row that widecore refuses stopped an import midway

## How it showed

Three independent models, which tested queries, field reports and open leads, each found it. A timestamp in nanoseconds,
a value of 14 MiB, or text in Java's modified UTF-8 ended the command after a third of the table, with an error that
named only a token. Deleting the row in Cassandra did not help, because its tombstone was refused too.

## Cause

The checks before the first write covered the files, but not the rows.

## Fix

`remove_unwritable_data` applies the rules of the write path to a row. `import` and `copy` call it in a first pass that
prints the keys, and again when they write. `hold-purging` returns the node's size limit and the table's floor for it.
Tombstones of invalid keys are omitted, so a deletion in Cassandra helps. `--skip-unwritable` is the way past a
tombstone in the far future. The writer also no longer joins large values into one request that exceeds the limit.

## Options

Clamping a future timestamp would change which of two writes wins.

## Cost

Both commands read their source twice. The first pass of `copy` obeys the rate limit, so a limited copy takes twice as
long.

With 475,692 rows, one node on each side and a load average of 65 on 32 cores, three alternating runs gave these times:

| Command | Before | After |
|---|---|---|
| `import` | 6.1, 5.2 and 5.6 s | 5.8, 6.4 and 7.0 s |
| `copy` from Cassandra | 7.5 (cold), 2.9 and 2.3 s | 6.3, 5.2 and 5.2 s |

## Tests

`test_import_names_every_unwritable_row_before_its_first_write`,
`test_copy_names_every_unwritable_row_before_its_first_write`,
`test_copy_refuses_only_a_value_above_the_size_limit_of_the_target`,
`test_deleting_an_invalid_key_in_the_source_allows_the_import` and
`test_import_writes_a_row_that_is_larger_than_one_write`.
