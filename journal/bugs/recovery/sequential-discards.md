# A node that had missed a decommission stayed unready for minutes

**Found by** a simulated resumption under writes; it was a known issue.

**Symptom.** On a slow disk, a recovery that takes 9 s without writes took minutes.

**Cause.** Each discard of a span flushes the memtables, which live writes fill again. Gained spans shared their flushes, but those that the node had held were discarded one at a time.

**Fix.** Up to 32 of those run concurrently, each after its own check that no write would be lost.

**Test.** `UngroupedResumptionTest.WritesDoNotSlowTheRecovery`.
