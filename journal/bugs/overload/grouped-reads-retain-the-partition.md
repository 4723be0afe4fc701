# `GROUP BY` beside appends retained the whole partition

**Found by** a tester of storage. 64 clients read the newest rows of 15,000 groups with 120 versions each, while one appended. A node of 256 MiB reached 436 MiB, and 1 to 44 of 300 reads succeeded.

**Cause.** A read that meets a write starts again, and then retains its blocks from disk. It retained the skipped versions too. It also started again after every further write, so its time was quadratic.

**Fix.** `RetainedBlocks` omits the rows behind the head of a group, and those outside of the slice. If a write deletes a head, the next pass reads that gap from disk.
A pass that meets a write continues to its end, only to collect blocks. The last pass still runs without a suspension, because a tracked read needs the current state.
Charging the blocks to `HeapGate` was rejected on paper: one read would still retain a partition of any size.

The same load then peaked at 285 MiB in a development build on a busy machine. 93 of 320 reads succeeded, and the others got `Overloaded` in the queue of large reads.

**Tests.** `RetainedBlocksTest.SkippedRowsAreOmitted`, and `StoreTest.PartialReadUnderConstantWritesReturnsTheCurrentState` for the results.
