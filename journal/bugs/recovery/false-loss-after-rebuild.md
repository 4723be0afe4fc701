# A rebuilt node declared all of its ranges damaged again

**Found by** an independent model that tested the core, by reading.

**Symptom.** In the simulator, a node was rebuilt, and later found one corrupt block while a peer had the epoch of an unfinished purge round. It then took all of
its ranges out of reads, and copied them again.

**Cause.** During the rebuild of a whole disk, any greater epoch of a peer counts as a missed round. That rule stayed in force until the process ended.

**Fix.** It ends with the rebuild, as it already did with a restart.

**Cost.** None.

**Test.** `UntrackedDataTest.UnfinishedPurgeRoundIsNoLossAfterARebuild`.
