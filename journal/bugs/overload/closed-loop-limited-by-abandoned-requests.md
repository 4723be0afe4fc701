# The client limited a closed loop whose requests were hedged

**Found by** running `NetworkShortageTest.ClosedLoopIsNotLimited` with other seeds. 7 of 24 had 18 to 60 rejections.

**Cause.** A limit needs the session's calls to grow with a node's queue. That check was skipped once the latency reached the timeout, because calls end then. In a closed loop, hedges ended the calls,
and their abandoned requests let one node's queue pass the timeout: from 49 to 517 ms and from 10 to 33 requests in one trace, with 55 calls throughout.
The earlier guess, that the rejections needed timeouts, was wrong: six of the seven runs had none.

**Fix.** The calls must grow by the share of the queue's growth that lies below the timeout. Then none of 48 seeds had a rejection, and all shortage tests passed with 16 seeds.

**Test.** `NetworkShortageTest.ClosedLoopIsNotLimitedByAbandonedRequests` runs ten times as long.
