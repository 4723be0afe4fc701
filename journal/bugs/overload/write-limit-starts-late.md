# The client's write limit started seconds late for a node without results

**Found by** `WriteShortageTest.ThroughputHoldsAtTwiceTheCapacity`, after an unrelated change of the schedule. Over seeds 1 to 150, nine runs served 38% to 75% of the capacity. No result was wrong.

**Cause.** Each node's limit started only from that node's results. In the four failures that were traced, one node returned none for 1 to 2.5 s, and its limit started 1.5 to 2.6 s after the first.
It had up to 460 writes in flight by then, which the links needed several seconds to drain.

**Fix.** A session's write limits share their last evidence of an overload. For a second, it also starts the limit of a node that has over half as many writes in flight, and no result for any recent write.
A frozen node alone still starts nothing. Reads are unchanged.

**Result.** Of the same 150 seeds, one fails (seed 58, with 38%; not investigated), one serves 87%, and the others at least 94%.

**Tests.** The one above, which failed without the fix, and `PathThrottleTest.OverloadOfOneNodeLimitsOnlyNodesWithAnOldAndLongQueue`.
