# scrub reported no corruption after it had found some

## How it showed

An independent model that tested the operator's tools corrupted one block of a large table, and got "Corrupt token spans: 0".

## Cause

The command counted the spans that were still lost at its end, and recovery had been faster.

## Fix

It counts those that were lost at its start, and those that were found while it ran.

## Cost

None.

## Tests

`StorageCommandTest.ScrubCountsASpanThatIsRecoveredBeforeItEnds`.
