# An overloaded disk, and short stalls

## Problem

A disk that served 88% of the demand made most reads late and failed writes, and stalls of 5 ms could start a collapse that outlasted them.
Experiments on real processes had found two causes, and `DiskOverloadTest` reproduces both in the simulator: three nodes with one device that is 75% busy,
100,000 requests/s, of which 17% miss the cache.

- Misses waited in arrival order and kept their request memory. Once that was used up, cache hits and writes waited behind them.
- A coordinator gave up a data replica after 1.5 ms of silence, and read a cold cache instead. A recurrence multiplied the avoidance by 32.
  The cold reads saturated the device, which caused further moves.

## Decision

[The first seconds after a failure](failover.md) has the later design of `MissQueue`.

**`MissQueue`** holds a miss while the core's disk queue is full. It serves misses in arrival order until they have held half of the request memory for 50 ms.
Then it serves the newest first, and refuses those that have waited for 10 ms. A coordinator passes that refusal on, and does not read the key elsewhere.
The reads that wait for another core of the node have the same limit.

**A budget** of 20 moved reads per second and core, with a burst of 32, applies until a replica has been slow for 10 ms without one prompt answer.
Only such a replica is avoided afterwards. A frozen node is thus left as early as before at low rates, and 10 ms later at high ones.

## Measurements

These are from the simulator, with one seed and events of 2 s. Each cell is the late or failed reads in percent, with the widecore client and with stock routing.

| Request memory of a core | Variant | Device at 88% | Stalls of 5 ms, ten a second |
|---|---|---|---|
| 2 MiB | Before | 68; 82, and no recovery | 11; 68, and no recovery |
| 2 MiB | Both changes | 7.2; 8.8 | 5.2; 9.5 |
| 10 MiB | Before | 16; 19, which are all misses | 11; 66, and no recovery |
| 10 MiB | The queue alone | 8.7; 18 | 10; 18 |
| 10 MiB | The budget alone | 16; 19 | 4.7; 6.9 |
| 10 MiB | Both changes | 8.7; 9.3 | 5.7; 7.6 |

With 10 MiB, the memory was not yet used up after 2 s before the change. With it, the first second of the overload has 11 to 14% late reads, and the next 6 to 7%.
The device cannot serve 3% of the reads, and the stalls alone make about 3% late.
Stalls now add 2 to 5% to the disk reads, instead of 14 to 30%. One or two of 2,000 writes still take over 10 ms in the overload.

## What failed

| Attempt | Result |
|---|---|
| The queue, without a change to `ReadQueue` | 12% late instead of 7%. No read waited in `ReadQueue` any more, so it took the device's standing queue for its base latency, and raised the depth. It now counts a full queue as waiting |
| A coordinator reads a refused miss itself | 20% instead of 9% with stock routing |
| A budget of 3% of the misses | 7.5% late under stalls. With no budget at all it was 4.2%: on a busy disk, moving loses more than it rescues. So the budget no longer grows with the load |
| A budget that left the avoidance as it was | About 200 moves caused 9% more disk reads, because each could start a ramp |
| Moved misses wait behind the others | No gain |
| The newest miss first also before an overflow | No gain |
| Refusal after 1 or 2 ms instead of 10 | 11 to 12% instead of 12.5% at the time. Few misses are served after such a wait |
| A prompt answer ends the avoidance; 25 ms instead of 10 until a replica is avoided; no ramp in the client | Each was within the variation |
| A device latency target of 0.4 ms with the least depth of 4 | Worse: the depth reached its minimum, which resets the base latency |
| A target of 0.6 ms with a least depth of 2 | 7.3% instead of 8.7 and 9.3%. Not adopted: a busy core sees such latencies without any queue, and that cost was not measured |

Serving the newest first at all times was rejected by reasoning. A client with bounded concurrency would leave its oldest requests in the queue until their timeout.
A fixed limit of the length failed when it exceeded what the request memory holds, so the limit now follows the mean size of the admitted requests.

## Costs

- A client that keeps more misses waiting on one core than the limit, 64 to 1,024, now gets `Overloaded` where it got back-pressure up to about 2,000 requests.
- All misses are late while an overload fills the queue: for 1,024 misses and an excess of 600 a second, that is 1.7 s.
- Writes that are relayed to a frozen core have no such limit, because a bulk load must not be refused.

## A planned stop

A stopping node used to drop all its reads at once, like a crashed one. It now hands its keys over in 256 steps during half of `drain_timeout_ms`,
so the hot keys of one step are cached elsewhere before the next begins. A core with under 1,000 reads/s skips this.

`DiskOverloadTest.RollingRestartMakesFewReadsLate` restarts three nodes whose shared device is 40% busy, at 25,000 requests/s. The cells count the late reads, with the widecore client and with stock routing.
The restart has about 80,000 reads without the handover, and 440,000 with it.

| Change | Late reads |
|---|---|
| None | 9,317; 3,308 |
| A draining node is no checker | 8,469; 2,947 |
| The handover | 316; 976 |
| Both, which was chosen | 212; 371 |
| The cache warmer has a full backlog and 16 loads until the node serves | 15,888; 12,029 |
| All three | 4,621; 5,009 |

The warmer's priority was not adopted. On a disk of its own it had loaded the cache in 0.7 s instead of 3.6 s, but on a shared one it delays the reads of the other nodes.
A pace that follows the receivers' disks was not built. With a cache of many gigabytes the surge lasts for minutes, so such a node needs a longer `drain_timeout_ms`, or disks that sustain the surge.
A busy node now takes 5 s longer to stop.

## Late writes at the onset

`SlowDeviceDelaysFewRequests` failed with 11 late writes against a limit of 10, after a change that only altered its execution. Six seeds had 0 to 8 before that change, and 1 to 11 after it.
In the failing seed they all fell into the first 50 ms: `ReadQueue` lowered its depth of 32 only once in 20 ms, and by the square root of the excess, so the device's queue reached 6 ms.

The depth now also falls at once, in proportion, when more consecutive reads than the depth took twice the target latency. A pause of the core cannot cause that, because it delays only the reads in flight.
Eight seeds then had 0 or 1 late writes. This was measured in the simulator only.
