# Hot keys

## Problem

One user may draw 60,000 reads/s onto one core.

## Measurements

3 nodes x 2 cores, cached data, 65,000 operations/s of which about 54,000 reads are on one key
(`--read-skew 4 --write-fraction 0.0017`; few of the 110 writes/s reach that key),
6 s per run, in this order, while other CPUs were compiling.

| Coalescing | Reads that shared an execution | CPU per operation | Read p50 | Read p99 |
|---|---|---|---|---|
| off | 0 | 27.4 us | 0.23 ms | 1.31 ms |
| on | 60% | 28.1 us | 0.40 ms | 1.57 ms |
| off | 0 | 25.6 us | 0.23 ms | 5.4 ms (the generator was late) |
| on | 60% | 26.9 us | 0.38 ms | 0.95 ms |

At this rate **coalescing gains nothing** and adds 0.16 ms. A tracked read of a cached row is already
cheap beside the client's own send and receive. It stays on because a read that falls back to classic,
misses the cache or returns a large result is not cheap; that gain was not measured.

## Shedding did not start under a read overload

With 220,000 and 400,000 operations/s offered, about 75% of them on one key, most reads were late and **no
request was rate-limited**. The detector looks for late timers, but excess requests wait in socket
buffers (`admission-order.md`), so the loop stays fast. The limiter is tested only with an injected
backlog signal.

The next step is a detector of socket queueing delay or of foreground load. Rejection alone will not be
enough for reads: it saves only the part of a request that coalescing already removes. Spreading a key
over cores, which would help, is not built.

## Second design: shed by queueing delay, and spread

The late-timer probe and its rate controller are gone. Each connection now notes when its bytes arrived, and a
dominant key loses the requests that have waited over 400 us once the queue has stood for 20 ms.

3 nodes x 2 cores, cached data, 20,000 other operations/s (none when spreading), single runs of 4 s on a quiet
machine. "No coalescing" is a build with `kMaxBatchCount = 0`; "nothing" sets `hot_key_rate` out of reach.

| Reads/s on the key | Mechanism | Served/s | Key late | Other keys of its core |
|---|---|---|---|---|
| 60,000, one core | nothing | 60,000 | 0.27% | 0.15% late |
| | no coalescing | 60,000 | 0 | 0 |
| | coalescing | 60,000 | 0 | 0 |
| 250,000, one core | nothing | 183,000 | 81% | 81% late, 27% rejected |
| | shedding alone | 193,000 | 33% | 26% late, none rejected |
| | shedding and coalescing | 225,000 | 28% | 15% late, none rejected |
| 250,000, all cores | spreading alone | 242,000 | 14% | |
| | spreading and coalescing | 250,000 | 0.15% | |

The first two rows execute the same reads, so their difference is noise. Coalescing alone was not run past
capacity. It adds 17% on one core, because batched checks already share the replica round; it is what makes
spreading work, since each relayed read otherwise costs the owner a message.

What failed:

- Rejecting in the coordinator was too expensive. At 400,000 reads/s the core fell behind while it rejected,
  and general shedding then hit the other keys (18,000 errors in 5 s). The rejection now happens before a request
  has any state, from a frame that is encoded once.
- Stamping input when the connection next ran hid one round of the admission queue, so new bytes always looked
  fresh. Input that a busy reader finds is now dated to its previous poll.
- The queueing delay does not show a flood of writes, whose cost comes after admission: 97,000 writes/s were
  admitted and other keys were rejected. The limit of 64 unfinished writes answers that, but is only unit-tested.
- The other keys of a saturated core still miss 2 ms (41% at 400,000 reads/s). Sharing the encoded response
  between identical frames, which would leave the core headroom, was not built.

## Third design: a tie-breaker and a rate limit

Single runs of 4 to 6 s at quarter scale on tmpfs, while other CPUs were compiling. The host's speed varied by a
factor of two between runs, so only large differences count.

### Reads waited for the key's own writes

At 60,000 other operations/s, 1.2% of the viral key's reads were late, against 0.3% in the control. The first
guess was CPU time, and a shared encoded response was designed for it. The slow-request counters refuted that:
the cause was `other`, which means a read that waits for its batch, beside 120 to 150 mismatches a second, about
one for each write. A mismatch waits until the replicas have synced the write, and so does every read of its batch.

With one write in flight, two of three replicas always agree, and two identical answers are a classic quorum
read. Reading the third replica gave 0.07% late and 0 to 4 mismatches a second. (That build also had other changes;
its control was unchanged, at 0.23%.) Only hot keys do this: for others the third replica would read its disk,
and the stale replica would not be repaired. The shared response was not built. It would also need to exclude
`uuid()` and `now()`.

### Shedding by delay leaves no idle time

A core that rejects only what has waited 400 us is always saturated, and another key's read passes its loop
three times. The key now gets the rate that holds a target load.

| Flood | Other load | Version | Served/s | Other keys of the core, late |
|---|---|---|---|---|
| 300,000 writes/s | 40,000 | Delay and 64 unfinished writes | 79,000 | 22% |
| | | Target load 0.7 | 47,000 | 1.1% |
| 300,000 reads/s | 40,000 | Delay | 297,000 | 1.6% |
| | | Target load 0.7 | **7,300** | 1.0% |
| 300,000 reads/s | 60,000, slow host | Delay | 149,000 | 28% |
| 400,000 reads/s | 60,000 | Target load 0.7 | 33,000 | 1.2% |
| | | 0.85 | 129,000 | 1.4% |
| | | 0.8, with faster detection (chosen) | 105,000 | 0.9% |
| 400,000 writes/s | 60,000 | 0.65 | 43,000 | 2.9%, and 298 rejected |
| | | 0.65, with faster detection (chosen) | 4,700 | 0.8% |

- A target of 0.7 starved the key. A rejection costs about half as much as a coalesced read, mostly in the kernel,
  and below 0.8 the core sends smaller batches.
- The 298 rejections came from a second node, to which the client had moved the flood. A key had to reach 30% of
  the whole 250 ms window, which can take 2,048 writes or 50 ms, and by then general shedding had started. The
  share is now that of the key's last 512 requests.
- Most of the remaining late reads fall in the first second, before the limit has settled.
- A series of short pauses counted as 20 ms of congestion, which can shed a key within capacity. Most requests
  must now be delayed. Only a unit test shows this gain.

## Fourth design: fewer waits, and a limit from the measured capacity

A run on the disk at 80,000 other operations/s left 6.5% of the viral key's reads late and shed 4,647 of them. The
variants below were switches in one binary, changed between runs of 4 to 8 s, while other CPUs were compiling. Late shares
varied tenfold between equal runs, so the median decided.

### The waits added up

A hot read waited for the client's send interval, the receive interval, the previous batch and the internode interval.

| On tmpfs, 60,000 reads/s | The key's p50; p99, ms | p50 of its neighbours |
|---|---|---|
| Before | 0.72; 1.69 | 0.64 |
| No wait for the previous batch | 0.56; 1.52 | 0.54 |
| Second and third rounds are sent at once | 0.72; 1.38 | 0.66 |
| All rounds are sent at once | 0.52; 1.08 | 0.52 |
| **No wait, and all rounds at once** | 0.43; 1.04 | 0.43 |
| All batching intervals capped at 60% (not kept) | 0.71; 1.38 | 0.59 |

On the disk the chosen variant left 3.2, 0.26, 0.23 and 1.5% late, and the old one 10.4 and 2.3%. The run with 1.5% still
shed 4,346 requests, in a second in which two nodes queued requests at once.

### The load is no measure of capacity

In the run with 10.4%, one false start of shedding rejected 38,788 reads. A core with 13,000 ordinary operations/s is
already 70% busy, because its batches are small, and the key adds only 10 points. The controller saw a load above its target of
0.8 and kept lowering the rate. The limit is now a share of the rate that the core admitted while it was saturated.

| 400,000 reads/s, on the disk | Served/s | Neighbours late | Other cores late |
|---|---|---|---|
| Target load 0.8 | 40,000 | 2.6%, and 662 rejected | 0.5% |
| 40% of the capacity | 84,000 | **31%** | 0.4% |
| The same, and intervals capped at 60% | 93,000 | 5.8% | 0.5% |
| 20% of the capacity | 50,000 | 1.1% | 0.3% |
| **45%, of which a rejection takes a fifth of a read** | 48,000 | 2.3% | 1.3% (a slow disk) |

40% failed because the rejections themselves take much of the core. 20% would limit a key of 60,000 reads/s after a false start. On
tmpfs the chosen rule left 0.49, 0.65, 0.70 and 2.0% of the neighbours late. Their first second has about 3%, the time to detect the flood.
Shedding now also needs a delay that is not falling; only a unit test shows that gain. It does not help if the pause was the client's,
because a burst is dated by its arrival.

### Spreading put cores to sleep

At 300,000 reads/s on 3 x 2 cores, the shorter waits alone took late reads from 4.4% to 1.4%. For the rest, two guesses were wrong:
BBR's pacing (Reno: 0.9 and 2.9%, BBR: 1.1%), and the client's runs of 32 reads per core (runs of 8: 0.5, 1.3, 1.8%, against 0.5, 1.6,
1.2%). A profile showed the cores that do not own the key halted for 21% of the time, with gaps of up to 2.8 ms in their samples.

| Idle polling | Late reads on the busy machine, % | On the quiet machine |
|---|---|---|
| 200 us | 0.52, 1.64, 1.24 | 0.20, 0.17, 0.15 |
| 3 ms (busy), or 2 ms with a hot key (quiet) | 0.15, 0.52, 0.50 | 0.16, 0.06, 0.19 |

Only a core with a hot key polls longer. For ordinary traffic 2 ms gained nothing (0.11 and 0.10% against 0.04 and 0.14%), and a
lightly loaded node would use all of its CPUs.

The final runs showed that the new limit can still stay far too low after a false start: see [scenario-runs.md](../measurements/scenario-runs.md).

## False starts of the limit

One rejection started the limit. It took the key's own rate for the capacity, and its rejections then kept it active: two
of four `viral-key` runs rejected 48,000 and 124,000 reads. The limit now needs rejections in eight steps of 2 ms. That is
not enough: of three runs on a busy machine one passed (0.35% late), one rejected 118 reads (3.9%), and one rejected
228,000 (49%). A read flood's neighbours were 2.8% late. The limit needs an exit that tests the capacity again. Ending a
first limit after one period passed its unit test, but was not measured and is not adopted.

The limiter has since been replaced by fair queues: see [admission-order.md](admission-order.md).
