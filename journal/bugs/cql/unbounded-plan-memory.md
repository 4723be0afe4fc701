# One request of 2 MB took a node past 4 GiB

## How it showed

An independent model that tested resource limits sent a batch of 40,000 `INSERT JSON` statements for a table of 300 columns,
and a selector of 1 MB with 20,000 bind markers.

## Cause

The batch kept the plans of all its entries, each with terms for every column. Each marker was named after the whole selector.

## Fix

A batch compiles and evaluates one unprepared entry at a time. A limit on the sum of its terms would have refused batches that worked.
A marker's name has at most about 1,000 characters of the selector, and counts toward the terms.

The limit of 1,000,000 terms still allowed about 350 MiB on any core. It is now also one term for each KiB of `memory_per_core`.

## Cost

A core with less than the default memory refuses some very large statements that it used to accept.

The partition keys of such a batch are copied. Its compilation time is added to its deadline, as it was before.

## Tests

`test_statement_near_the_term_limit`, `test_batch_of_many_unprepared_statements_on_a_wide_table`, `RequestLimitTest.MarkerNamesDoNotCopyALongSelector`.
