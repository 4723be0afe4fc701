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
