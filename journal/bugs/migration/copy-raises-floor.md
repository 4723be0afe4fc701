# A copy raised its target's timestamp floor and could not finish

## How it showed

An independent model that tested queries and migration against Cassandra 5.0.6 found it. With lists, old data and
`gc_grace_seconds = 0`, it failed after 490 of 3,000 rows, and so did each repetition.

## Cause

Each assignment of a list writes a tombstone with the source's timestamp, and purging it needs a floor above rows that
are still to be copied. Values that expire do the same.

## Fix

`copy` takes the purge hold of `import` once it reads a list or a TTL, if the target's `gc_grace_seconds` are below the
default. That happens in its first pass, before any write.

## Options

Writing lists by element avoids the tombstone but not the expiry, and an element's index changes between two attempts
when another expires.

## Cost

Such a copy needs a superuser and all replicas at its start, or the default `gc_grace_seconds` for its duration.

## Tests

`test_tombstones_of_copied_lists_raise_no_floor` and `test_copy_holds_the_floor_of_a_target_with_a_short_grace_period`.
