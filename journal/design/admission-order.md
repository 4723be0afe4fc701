# New requests are read last

## Problem

The first search for the highest rate showed a cliff. On `bid-lookup-cached` the cluster passed
100,000 operations/s, and at 119,000 it served fewer than at 100,000: 85 us of CPU per operation
instead of 53, with `commit log queue is full`. (All figures here are from a machine that was also
compiling, so they are about half of its quiet speed.)

## Causes

1. A read that found the hedge budget empty retried every millisecond. With tens of thousands of queued
   reads, these timers took 18% of the CPU. The interval now doubles. By itself that was not enough:
   130,000 operations/s still collapsed, with 11% in timers.
2. The foreground queue was one FIFO. Eight client connections each got a slice of 80 us per round,
   against one for the log writer and two for the peers' connections. Each admitted request lengthened
   the round further. The log fell from about 1,800 syncs a second to 15. Replicas then lagged, 20% of
   reads had a digest mismatch, and read repair added more writes.

## Decision

A connection awaits `wait_for_admission_turn()` before each frame. Those tasks run only when no other
foreground task is ready, or once every 500 us. Excess requests stay in the socket buffers, where they
cost nothing.

| `bid-lookup-cached`, 6 s, classic reads | Offered | Errors | Read p50 | Log syncs/s | Mismatches/s per core |
|---|---|---|---|---|---|
| One FIFO | 130,000 | 229,911 | 705 ms | 15 | 3,758 |
| New requests last | 170,000 | 0 | 0.74 ms | 994 | 41 |

These are single runs. A fixed limit on requests in flight was rejected without a trial: the right number
depends on disk and network latency, and requests that wait for a frozen peer would occupy it.

## Shedding by queueing delay

Above capacity the socket queues still grew, so all requests became late. A delay threshold alone would give
errors to a bulk load with bounded concurrency, and to any client after a pause. Shedding therefore starts only
with 2,048 queued requests and 50 ms of delay, and then holds the queue at 2 ms. At three times capacity for
60 s, 208,000 operations/s succeeded against a closed-loop peak of 211,000. Their p99 was 15 ms, so they are
useful only to clients with a longer budget than a bid's. A lower target was not tried.

## A wrong turn: abandoning writes to a silent replica

Thousands of writes to a cut-off replica failed in one task of 2 to 5 ms. Leaving them to catch-up after 100 ms
of silence also applied to a replica that merely stalls under a bulk load, and removes its back-pressure. After
a full-size load with that rule, half of all reads were late and a restart refused reads for over 20 s. That the
rule caused this is an inference: the load was not repeated. It now applies only to a replica that is down.

## Shed requests were decoded

Throughput under overload had fallen to 77% of the peak. A profile gave 8% of the CPU to decoding, statement lookup and hashing of
requests that were then shed: any standing queue made the core look for a hot key in each frame. It now does so only within
10 ms of a rate-limit error. On 3 x 1 cores and tmpfs, 276,000 operations/s succeeded in one run, against 224,000 and 239,000. The
peaks measured before those runs were 259,000, 293,000 and 271,000, so the first run was also offered less.

The heap grows by about 100 MiB on a node of 512 MiB, with 1,750 requests waiting for the disk and full socket buffers, and then stays
level. A request is charged about 10 KiB. A higher charge was rejected without a trial: a small core would then stop admitting
cached reads during a disk stall of a few milliseconds.

## One rule over fair queues

The two kinds of shedding, `HotKeyLimiter` and the limit of 64 hot writes rejected keys within capacity, and half of a bulk
load in partition order. Requests waited in their sockets, so a flood delayed everything behind it on its connection, and the
only protection was to reject it early. Connections now read at once into a queue for each connection and each heavy key.
A heavy key then delays only itself, and can have the same late rule as all other requests.

| Removed (28) | Added (21) |
|---|---|
| `OverloadDetector`: `kMaxCongestionGap`, `kDelayWindow`, `kHotKeyRisingWindowCount`, `kMinShedQueueLength`, `kQueueCountInterval`, `kSheddingPeriod`, `kCongestionDelay`, `kMaxRejectionGap`, the hot key's target, two exit shares | `SheddingRule`: `kTargetDelay`, `kMinQueueLength`, `kGraceCheckCount`, `kMaxAdmissionsPerRejection` |
| `HotKeyLimiter`: its 12 named constants and two capacity shares | `KeyPacer`: the half share, its own `kMaxAdmissionsPerRejection`, `kMaxBurstDuration`, the first and the longest time to a new measurement, `kPacingInterval` |
| `kMinDominantShare`, `kMinProtectedRate`, `kMaxUnfinishedWriteCount` | `kMinHeavyShare`, `kMaxExecutingWritesOfShedKey`, `kRequestsPerTurn`, `kRejectionSendInterval`, `kOverloadedBatchingFactor` |
| | For memory and stalled clients: `kResponseCopyCount`, `kMinAccountedOutputBytes`, `kOutputStallTimeout`, `kMediumFrameDivisor`, `kStallTimeout`, `kMinProgressBytes` |

Three alternating runs with events of 4 s, on 3 x 2 cores with 50,000 other operations/s, before `KeyPacer` existed. The host
throttled the machine, and up to 68% of the reads were late before an event, so only counts and large differences mean anything.

| | Before | Fair queues |
|---|---|---|
| Viral key, 60,000 reads/s: rejected reads | 105,690; 7,649; 116,804 | 0; 18,699; 8,656 |
| Batch refresh: errors of all clients | 2,737; 0; 0 | 0; 0; 0 |
| Three times capacity: % of the peak that succeeded | 106; 122; 102 | 129; 116; 87 |
| 400,000 reads/s on a key: served, thousands/s | 65; 44; 26 | 85; 91; 118 |
| The same: late reads of its neighbours, % | 48; 10; 17 | **78; 86; 75** |
| 400,000 writes/s on a key: late reads of its neighbours, % | 42; 32; 25 | **75; 65; 86** |
| 128 connections per core, 1.3 times the peak: % that succeeded | 107; 84; 70 | 112; 73; 81 |
| The same at three times | 175; 47; 24 | 71; 46; 41 |

- **A key that gets all the time that others leave saturates the core**, as in the second design of `hot-keys.md`. A limit of 64
  unfinished reads did not help (83, 68 and 68% late). `KeyPacer` therefore keeps the idea of the old limit. It cannot hold a key
  within capacity, because it ends once less than half of the requests are rejected, and it measures the capacity again.
  It first started only once half of the requests were rejected, and a key at 1.6 times its capacity left 37% of its neighbours late.
  Two later pairs on 3 x 1 cores, against the old limiter: 3.1 and 4.9% late, with 106,000 and 303,000 reads/s served; on a busy host, 63 and
  53%, with 228,000 and 170,000. So the key is served less than before when the limit works, and the neighbours still miss 1%. Single
  runs of the other scenarios: a viral key lost no read (1.6% late, control 1.4%), and a flood of writes failed no other request (3.2% late).
- **Thousands of a flood's requests arrive before its key is known.** They stayed in the connections' queues, and in the flood of
  writes 8,000 to 13,000 other requests were shed behind them. They are now moved to the key's queue. Only a unit test shows this gain.
- **The collapse with 128 connections is the cost of rejections.** The suspicion was that admitted writes queue until reads
  turn into read repairs. On 3 x 1 cores at up to three times capacity, admitted reads took 3 to 4 ms and writes up to 10 ms on
  average, and fewer than 20 of 100,000 reads were repaired. A read p50 of 2 s only means that most reads failed, since the
  benchmark counts an error as a timeout. But sends per successful operation rose from 0.7 to as much as 3.8. Rejections now wait
  up to 20 ms for each other, and a shed connection has four times the batching intervals: 1.2 to 1.3 sends. Goodput at three
  times capacity is still below half of the peak. A limit on admitted work by its latency was not built.
- **`WriteThrottle` stays.** A permit that is held until the slowest replica answers would also delay ordinary writes beside a slow disk.

## Batches of a fixed size under overload

Four times the normal interval is 3 ms, in which one of 130 connections sends two or three requests, and one of them is admitted. A
successful request thus still paid for 0.7 sends and 1.1 receives. The interval of a shed connection is now the time in which
it sends 8 to 16 requests, at most 20 ms, and pending rejections leave with its next result. It is drawn at random, since connections
that are read together would be rejected after 2 ms and leave the core idle; a fixed interval was not tried.

`bid-lookup` on 3 x 1 cores of 128 MiB and tmpfs, 130 connections per core, three times the preceding closed-loop peak. Alternating
runs of 3 s, counted on the servers. The machine was busy, and the generator was behind its schedule in all of them, most in the new version's last two:

| Interval | Successful operations/s, thousands | % of that run's peak | Sends; receives per success |
|---|---|---|---|
| Four times the normal one | 96, 89, 85 | 86, 104, 95 | 0.69 to 0.74; 1.1 |
| **8 to 16 requests** | 143, 134, 127 | 133, 163, 174 | 0.36 to 0.47; 0.6 to 0.8 |
| 4 to 8 requests, one run | 125 | 126 | 0.39; 0.54 |

It exceeds the peak because a closed loop with two requests per connection batches less. The `overload` scenario, with events of 6 s, gave
73% before and 115 and 148% after, with recovery in 3 s before and 1 and 2 s after. With 10 connections it gave 85% and 3 s, in one run.

- **Rejections first waited for the send interval too,** and the failures' p99 reached 268 ms. Their timer now ends that interval, and it stayed below 200.
- The cost is latency while a core sheds: a successful request waits for up to one interval.

In the same series a viral key of 60,000 reads/s lost no read. Over 10 connections to one core 1.6% of its reads were late in both
runs, and over 135 connections to three replicas 0.2 and 0.9%; the other keys had 0.3 to 1.1% before the event. Beside a key past
capacity 2.0% (reads) and 3.7% (writes) of the other keys' reads were late, and none failed. The machine was too busy to attribute these.

## Memory

Permits knew only a connection's past responses. They now use a statement's, times four, and a full page for a new statement. Unsent
output has a limit, and emptied socket buffers return to a pool: 2,000 idle connections had raised a node of 512 MiB to 1,251 MiB,
and now leave it at 529. [memory-limit.md](memory-limit.md) continues this.
