# A short burst left all cache misses late during a disk overload

**Found by** two models whose unrelated changes made `DiskOverloadTest.SlowDeviceDelaysFewRequests` fail with stock routing. It failed with 4 of 16 other seeds, and in another series with 2 of 12.

**Symptom.** 15% of the reads were late instead of 7%, for as long as the overload lasted, although the nodes shed misses. No result was wrong.

**Cause.** At its least depth, `ReadQueue` took the last period's mean latency for the device's own. At the onset of an overload, that period could have run at a higher depth, or beside a burst of other I/O.
The base latency then rose from 85 to 750 us, and the target from 1.1 to 3 ms. The depth grew to 15 on each core, so no read was fast enough to lower the base again.

**Fix.** The base rises only after a whole period at the least depth, and at most doubles in each.

| Variant | Late reads in the two seeds with this cause |
|---|---|
| Before | 14.9%; not run |
| The base becomes a quarter of the mean | 14.9%; not run |
| Only after a whole period at the least depth | 9.6%; 15.5% |
| Also at most doubled, which was chosen | Under 10%; 8.2% |

**Cost.** A device that becomes 60 times slower regains its depth up to about 120 ms later (calculated). No real device was measured.

**The test was also wrong.** It derived the device's rate from all disk requests of 500 ms. In some seeds, compaction and unbatched log writes added 10 to 25% to that sample, and yielded later.
The overload was then so slight that the miss queues took over the allowed second to fill. The demand is now the lookups' disk reads and 500 log writes a second: 15,500 to 16,200, against 15,500 to 19,500 before. The limits are unchanged.

**Replaced** by [the next fix](read-depth-stays-low.md), which also removed the following failure. With 1 of 20 seeds, 12 writes are late at the onset, against a limit of 10. In the traces the device's queue reached 6 to 8 ms for 40 ms, although the depth had fallen to 8. Background I/O is the presumed cause.

**Test.** `ReadQueueTest.BurstOfSlowReadsDoesNotBecomeTheBaseLatency`.
