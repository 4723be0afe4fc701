# Which replica reads: relative scores

## Problem

`bid-lookup` on twelve one-core nodes did not recover from an overload of their shared disk, at a rate that it had sustained before.
Device reads per cache miss went from 1.0 to 1.8: reads had left their preferred replica, for cold caches and spans with several runs.

Five rules moved them, each by an absolute threshold that all nodes pass together when the device is slow:

| Rule | Why it fired |
|---|---|
| The client hedged after 1 ms, or four medians, of silence on a connection | With 130 connections per core each carries one request, so that is the latency of one miss. The median is a hit. There was no budget |
| The client avoided a connection with 10% of such reads | A third of the reads are misses |
| `SlowDiskDetector`: 20% of the misses above 1.5 ms | The replica that took them over had no samples, so it seemed fast |
| A miss that waited 40 or 500 ms, or found 4,096 others waiting, became a classic read | That is two cold reads more |
| A classic read was hedged within 0.8 ms | Its replicas were waiting for their disks |

`ReplicaChoiceTest` reproduces it in the simulator: three nodes share a device that has a third of its rate for one second.
The cells are disk reads per read.

| | Healthy | During | 1.5 to 2.5 s afterwards |
|---|---|---|---|
| Before, widecore client | 0.19 | 73% of the reads fail | 0.51, with 88% late and 14% hedged by servers |
| Before, stock routing | 0.23 | 0.95 | 0.48, with 82% late and 11% hedged |
| After, widecore client | 0.17 | 0.18 | 0.17, with 2.5% late; 3.0% before the overload |
| After, stock routing | 0.20 | 0.20 | 0.19, with 0.5% late |

The first guess was that the client alone caused it. But the servers collapse under stock routing too, and the client by itself
hedged 8% of the reads on a device that was merely busy.

## Decision

One comparison, in `LatencyTracker`: a read moves if the *typical* latency of its replica, or its time without any response, exceeds three times the
*tail* latency of another. The asymmetry is the price of a cold replica, where a hit becomes a miss of about two disk reads. `ReadRamp` returns the keys.

- **The client** keeps a score per core, not per connection. Hits show that a core is alive while its misses wait.
- **A server** compares its own disk with up to four peers' (`LocalScore`). It uses the latency from submission, which is alike on cores that share a
  device, whatever their queues. Slow reads move only the misses; slow syncs move all reads.
- The design had every response carry these figures. They are requested instead, and only while the local disk takes milliseconds: the hot path and the
  formats are unchanged, the answer is fresh, and its round trip measures the link and the CPU queue. An older node answers with an error, and then only a stall of 40 ms counts.
- A hedge waits for twice the tail of the *winning* answers, which one slow replica does not raise, and if it needs a disk also for three times the local disk's tail.
- A replica with a full read queue answers `Overloaded`.

## Measurements

A quiet machine, twelve one-core nodes, 130 connections per core, 216,000 operations/s for 24 s, with 3 s of 120,000 more uniform reads. The runs
are in this order on one data set, whose compaction backlog grew throughout, so later ones are worse.

| Server | Client | Late reads | Recovered | Device reads/s in the last 6 s | Server hedges |
|---|---|---|---|---|---|
| Old | Old | 59% | No | 60,000 | 5.0% |
| New | New | 11% | Yes | 33,000 | 0.3% |
| Old | New | 62% | No | 58,000 | 6.3% |
| New | Old | 92% | No, and it had collapsed before the burst | 56,000 | 1.0% |
| Old | Old | 90% | The same | 73,000 | 6.3% |
| New | New | 16% | Yes | 40,000 | 0.4% |

Neither half gains anything by itself. The effect on the healthy rate is within that drift, and was not measured separately.

Six nodes of two cores, 130,000 operations/s, faults of 8 s, one run each; late reads in percent, during the event and in its worst second:

| | Old | New |
|---|---|---|
| Frozen node | 0.02, 0.1 | 0.01, 0.1 |
| Killed node | 0.17, 1.5 | 0.02, 0.1 |
| Slow disk | 1.29, 5.3 | 0.10, 0.2 |
| Slow link | 0.15, 0.7 | 0.58, 4.5 |

Both tables are from the first, linear ramp. The slow link is probably worse because real reads probe it, which the present ramp does less often at first.

## What failed

- **A loss restarted the ramp.** With the device near saturation, one ordinary slow miss in a few seconds kept a recovered node at half of its keys for good.
  A loss now sets the ramp back by a multiple of its own duration.
- **Judging silence only by the core's own tail.** A slow link raises that tail before the typical latency, and 2% of all reads were late. During a ramp, a probe is now judged by the spare alone.
- **Probing a slow data replica every 20 ms**, and waiting for it while it answered pings: each probe took 40 ms.
- The timer of a data replica that had already answered hedged the check, whatever the delay. On uniformly slow links that was 14% of the reads.

## What remains

- In the simulated overload the cores' queues differ, and the client moves 12% of the reads away from the longest. They add 10% to the disk reads.
- The choice among checkers still uses `LatencyEstimator` and fixed penalties, and "behind", "far behind" and "rejoining" are still states that
  catch-up sets. They are relative already, and took no part in the collapse.

## Constants

Removed, 22: the seven of `SlowDiskDetector`; the two of `LogLagDetector`; `kSilenceThreshold`, `kMaxLoadForDiskTiming`, `kHighLoad` and `kMaxQueuedReadWait`;
`max_hedge_delay`, `kMaxQuantile` and the two steps of that quantile; in the client `kMinSlowDuration`, `kSampleWeight`, `kMaxLateShare`, and the step and the factor of the median.

Added, 15: in `LatencyTracker` the cold factor, the least sample, two sample counts and two limits of age; in `ReadRamp` the longest ramp and the setback;
in `LocalScore` the share of reads that wait for a sync, the peer count, the longest interval and the lifetime of a comparison; the factor of the hedge delay;
the least avoidance that is signalled to clients; and the divisor of a connection's silence. The client's `kUnavailableSilence` became the penalty of an avoided spare.
