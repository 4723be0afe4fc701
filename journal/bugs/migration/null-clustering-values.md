# Copy and compare skipped rows with a null clustering value

## How it showed

An independent model that tested queries and migration against Cassandra 5.0.6 found it. `copy` moved 50 of 100 rows of
a `COMPACT STORAGE` table and exited with 0, and `compare` agreed.

## Cause

The reader took any null clustering value for the sign of a partition with only static values.

## Fix

That needs a table with static columns, and only nulls outside them. Any other such row is unwritable: `copy` and
`import` name it before their first write, and `compare` reports it.

## Cost

`copy` reads its source twice.

## Tests

`test_no_command_ignores_a_row_with_a_null_clustering_value`.
