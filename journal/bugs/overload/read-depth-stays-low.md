# The read depth stayed low on a slower disk

**Found by** a tester, with a FUSE filesystem whose latency stepped to 8 to 42 ms. In 11 of 68 trials the depth stayed below 12, at a third to a seventh of the throughput. Release 0.4.0 did so in 1 of 68.

**Cause.** [An earlier fix](burst-inflates-read-depth.md) doubled the base latency in each period at the least depth. The doubling ended as soon as the depth left that minimum,
with a target anywhere between 0.64 and 1.28 times the device's latency. Below 0.94 the depth settled early. On a saturated device, the upper end made cores take each other's queue for the device:
32 simulated cores that became busy in turn had 975 requests in it.

**Fix.** The base latency is no longer raised. A mean of over about 2.2 ms at the least depth is an *unavoidable latency* of its own, and the target is a sixteenth above it. It is forgotten once 64 reads were clearly faster.
Those 32 cores then have 232 requests in the device.

| Attempt | Result |
|---|---|
| A lower mean replaces the unavoidable latency | After a burst it included the core's own queue, and the depth stayed at 12 instead of 7 |
| Any mean at the least depth counts | Three cores raised their targets in turn, to 1.8 ms. `DiskOverloadTest` failed with 3 of 60 seeds |
| It expires after 10 s, or a periodic probe measures it | Not built. Each core in turn would measure the queue of the others, and add its own |

**Still open.** A device whose latency grows to between 1.1 and 2.2 ms, or by under 27% beyond an unavoidable latency, keeps a low depth while the queue is always full.

**Tests.** `ReadQueueTest.FullQueueRegainsItsDepthOnASlowerDevice`, `LongBurstOfSlowReadsDoesNotRaiseTheDepth`, and `DiskSchedulerTest.CoresThatOverloadADeviceInTurnKeepItsQueueShort`.
