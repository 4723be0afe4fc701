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
