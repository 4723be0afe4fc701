# Scans that had timed out made lookups fail

**Found by** a tester of limits. Beside 30 scans for each node with a timeout of 20 ms, 40% of the lookups failed, and other scans stalled for 10 s after the load.

**Cause.** A replica did not know the timeout of a scan. Abandoned scans stayed in its queue, were all executed, and held the slots of cache misses.

**Fix.** The request carries its timeout. A scan waits for its turn only that long, starts no step afterwards, and has slots of its own. The replica's timeout ends 1 to 2 ms after the round's, so the client still gets a timeout and not a read failure.

**Test.** `ReplicaWaitTest.QueuedScansExpireAndBlockNoRead`.
