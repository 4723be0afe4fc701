# Prepared `SELECT *` statements exceeded their cache

## How it showed

An independent model that tested resource limits prepared 8,000 of them for a type with 1,000 fields. A node of 1 GiB reached 2.7 GiB.

## Cause

A wildcard or filtered column counted as one term, although its plan copies the whole type.

## Fix

The cache is charged for those types, the column names and the row layout. They do not count toward the limit of one statement, an eighth
of the cache, which would have refused a plain `SELECT *` on small cores.

## Cost

Such statements are evicted sooner, and one that exceeds the whole cache is refused.

## Tests

`RequestLimitTest.WildcardStatementsAreChargedForTheirTypes`.
