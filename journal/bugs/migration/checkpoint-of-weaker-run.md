# A resumed compare trusted a run with weaker flags

## How it showed

An independent model that tested queries and migration against Cassandra 5.0.6 found it. After an interrupted run with
`--ttl-tolerance 3600`, a run with the default skipped a row whose expiry differed by 1,000 s.

## Cause

The identity of a checkpoint omitted the tolerance, the consistency levels, the datacenters and the columns.

## Fix

`format_identity` has them all.

## Cost

The checkpoint has format version 2, so a run that 0.4.0 began starts again.

## Tests

`test_compare_reports_each_kind_of_difference`.
