# Lent request memory exceeded the limit during disk stalls

**Found by** a tester of the lending of request memory. 2,500 clients with cache misses and 100 with writes of 400 KB took a node of 256 MiB to 335 MiB while its disk stalled. The limit is 301.

**Cause.** Each waiting miss lent the mean permit of all executing requests. Large writes raised that mean, and then used the memory that they had invented.

**Fix.** It lends the mean of the lookups, and at most their sum. The same load peaked at 292 MiB, as it does without misses.
Letting only small requests borrow was rejected on paper: a large one at the head of the queue would block them.

**Test.** `AdmissionQueueTest.WaitingMissesLendOnlyTheirOwnMemory`.
