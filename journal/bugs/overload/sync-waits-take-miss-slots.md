# A failing commit log got unrelated cache misses refused

**Found by** a tester of storage. The log writes of one of three nodes failed, and clients read a key with a queued write a few thousand times. Then 34% to 39% of the cache misses through that node got `Overloaded`, for any key, until the log worked again.

**Cause.** A mismatch sends `after_sync` reads. Each waited for the sync without a deadline, and held one of the 4,096 slots of cache misses after its round had ended.

**Fix.** These reads have slots of their own, and carry the timeout of their request. An expired wait is an error, never an answer, because the coordinator takes an answer as proof of a sync. A fixed timeout was rejected: it would fail a long request beside a slow disk.

**Test.** `ReplicaWaitTest.ReadsThatAwaitAFailingLogExpireAndBlockNoOtherRead`.
