# Concurrent IN queries exhausted the memory

## How it showed

An independent model that tested resource limits pipelined 300 queries for a small column of 50 rows of 1 MB. A node of 1 GiB passed 4 GiB.

## Cause

The permit depended on the response, but each query read up to 256 partitions at once, and a read returns a whole row whatever its byte limit is.

## Fix

A statement's estimate includes its largest partition read, which covers one read. Further concurrent reads reserve the recent result size of their table from
`ConcurrentReadLimiter`. A result that exceeds its reservation and the free memory is discarded and read again. Waiting for that memory was
rejected on paper, because small queries would queue behind large ones, and so was starting with few reads, which adds round trips to every query.

## Cost

Queries over large rows, and all IN queries while the heap is exhausted, need more round trips.

## Tests

`test_many_small_selections_from_large_listed_partitions`, `ConcurrentReadLimiterTest`.
