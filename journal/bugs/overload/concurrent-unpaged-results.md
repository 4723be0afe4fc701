# Many large unpaged results exceeded the memory limit

## How it showed

The model that wrote [memory-limit.md](../../design/memory-limit.md) measured 592 MiB for 60 results of 12 MB, against a limit of 570, and left that size out of the test.

## Cause

Underestimated results grew side by side until the heap was exhausted. By then the arena had no contiguous span for the large buffers.

## Fix

Unpaged results reserve their growth from a share of 1/32, and are built one at a time beyond it. Bounding the
[concurrent reads](concurrent-in-reads.md) alone made it worse: 667 and 702 MiB.

The fix is partial. Beside a full cache, three runs peaked at 560, 560 and 592 MiB. The few remaining buffers of 8 to 16 MB, for the result and its
unsent copies, still take one or two segments of 32 MiB outside the arena. Ending that needs results and socket output in pieces.

## Cost

Such results wait for each other sooner, and fail with `Overloaded` if that outlasts their timeout.

## Tests

`test_many_unpaged_results_near_the_size_limit`, with an empty cache. The case with a full cache fails only sometimes, and has no test.

## Regression: scans failed lookups

An independent model that tested the new limits saw three slow unpaged scans fail every 200 KB lookup with `Overloaded`: all results shared the budget and
the mutex. Scans now have their own. The cost is a second share of 1/32 and a second result beyond it.
Large results of slow partition reads can still delay such a lookup. Test: `NodeTest.SlowUnpagedScansDelayNoUnpagedLookup`.
Waiting before each read instead of after it would spare a complete result the wait, but `test_many_large_uncached_reads` then exceeded the memory limit by 1.2 GB.
