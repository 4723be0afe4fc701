# One filter held a core for seconds

## How it showed

An independent model that tested resource limits filtered 5,000 rows with an `IN` of 10,000 values, and a set of 300,000 elements with
990 `CONTAINS` relations. Lookups waited 2 to 12 s. So they did for `count` of a large static column with `GROUP BY`.

## Cause

Filters compared each candidate and encoded both operands each time, without a charge, and a read result was consumed without yielding.
Each group copied all inputs of its first row.

## Fix

`cql/value/value_order.h` charges the key encodings, comparisons and normalizations of a request before they run, and encodes and sorts candidates once.
A condition on a static column is tested once for each read. The page builder yields between costly rows, and a group copies only the inputs that it returns.
A first charge of 16 bytes for a comparison still let `CONTAINS` run for 2 s; it is 64. Charging a linear search for `m[key]` refused a query that selects
from a large static map in each row, so that is a binary search.

## Cost

A write or one read of rows is refused above about 15 million comparisons. The work on a single row or write still does not yield:
the `CONTAINS` case held an unoptimized build for 0.3 s before it was refused.

## Tests

`RequestLimitTest.SearchesOfACollectionAreCharged`, `RequestLimitTest.CostlyFilterReturnsEachRowOnce`.

## Regression: cheap statements were refused

An independent model that tested the new limits had `max` of a static list over 10,000 rows refused, and 500 assignments by index to a list of 10,000.
Both repeated work. `min` and `max` now skip a value with the bytes of the current result, and the assignments and deletions by index of one statement share the sorted elements of each list.
Each statement of a batch still reads and sorts its list, so about 400 statements on a list of 10,000 reach the limit.
Tests: `RequestLimitTest.MaximumOfALargeStaticListIsComputedOverManyRows`, `RequestLimitTest.ManyElementsOfALongListAreAssignedByIndex`, `RequestLimitTest.ManyElementsOfLongListsAreDeletedByIndex`.
