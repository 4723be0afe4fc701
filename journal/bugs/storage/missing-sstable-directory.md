# A core without its SSTables served as intact

## How it showed

An independent model that tested storage removed the files of `core0/sstables` from a node that had been rebuilt, or had changed its core count.
The node became ready, and `QUORUM` reads missed up to all of 1,000 rows.

## Cause

An empty directory counted as a new store. Only a gap in the commit log revealed such a loss, and imported SSTables never pass through the log.

## Fix

The log is created after the manifest, so any file of it proves that a manifest existed. If the log is gone too, `recovery_state` proves that
the store existed. Both hold during a change of core count. The retired stores are removed in order, and the loss of
exactly the next one looked like its import, as a reading of the code showed. The file `next_core` now names the first store that must exist.

## Cost

None.

## Tests

`MissingStoreTest.ImportedFilesAreCopiedAgain`, `CoreCountTest.StoreThatIsLostDuringAnInterruptedMoveIsCopiedAgain`.
