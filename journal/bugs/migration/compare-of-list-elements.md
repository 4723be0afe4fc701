# Compare missed the TTL of a list element

## How it showed

An independent model that tested queries and migration against Cassandra 5.0.6 found it. The TTLs `[null, 3600]` and
`[null, null]` gave "0 differ".

## Cause

`compare` shared with `copy` the reduction of a list to its greatest timestamp and TTL.

## Fix

It compares each element.

## Cost

`copy` gives all elements one timestamp, which `compare` now reports for a list that was appended to.

## Tests

`test_compare_checks_each_element_of_a_list`.
