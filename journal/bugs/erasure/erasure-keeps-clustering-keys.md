# erase-deleted-data left the keys of deleted rows

## How it showed

An independent model that tested storage deleted rows of a large partition that were keyed by e-mail address. After the purge and the erasure, 1 in 30 addresses was still in an SSTable.

## Cause

The boundary of a row block is the key of a row. The writer reused the boundaries of its input, so that key outlived the row.

## Fix

While an erasure runs, every writer cuts blocks only between the entries that it writes. Other compactions still copy blocks whole.

## Cost

An erasure re-encodes the blocks of large partitions.

## Tests

`StorageCommandTest.ErasureLeavesNoKeyOfADeletedRow`.
