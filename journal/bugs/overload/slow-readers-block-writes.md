# Slow readers delayed small writes of other clients

## How it showed

An independent model that tested resource limits read four results of 30 MB at 2 MB/s. Another client's PREPARE and UPDATE took 9.3 s.

## Cause

A statement without an earlier response counted as a large read, and suspended its whole connection while the output memory was full.

## Fix

Writes and PREPARE expect no rows. Only a read that is known to be large waits for output memory, and it suspends only its class.
A first read that turns out to be large is discarded and executed again.

## Cost

Such a first read runs twice while the output memory is full.

## Tests

`NodeTest.SlowReadersDelayNoNewSmallStatement`.
