# The time of a rebuild was quadratic in tables times cores

**Found by** a tester of fleets. A node of 32 cores rebuilt 100 empty tables in 17 s, and 400 in 270 s. In the smaller case of 13 nodes, core 0 used 2 s of CPU for 50 tables and 20 s for 200.

**Cause.** There is a loss for each core, span and table, and each finished copy scanned all of them to remove its own.

**Fix.** Finished losses are removed in one pass before each publication, so at most every 200 ms while over 1,000 remain. The smaller case then took 1.0 s and 4.4 s, in one run of a development build on a busy machine.
Until its removal a finished loss looks pending, which is wrong for code that relies on a later copy. So `add_loss()` and the comparison of purge states remove the batch first.
An ordered set would need no batch, but the vector is a part of the state's messages and of a dozen functions.

**Tests.** `UntrackedDataTest.LossThatRecursBeforeTheRemovalOfItsBatchIsKept` checks the batch. No test shows the time itself, because the simulation has no CPU time.
