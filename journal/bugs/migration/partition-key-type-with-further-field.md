# Migrated rows could not be found if the key type had a further field

## How it showed

An independent model that tested queries and migration against Cassandra 5.0.6 found it. `import` and `compare` exited
with 0, and lookups found 0 of 50 rows.

## Cause

The schema check allowed further fields in the target's user types. A literal then has a trailing null that the copied
key lacks, and so another token.

## Fix

Types inside a partition key need the same number of fields. Clustering values and set elements compare equal without
trailing nulls, so they are still allowed.

## Tests

`test_only_a_partition_key_needs_the_same_number_of_fields`.
