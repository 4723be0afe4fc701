# Batching socket I/O

## Internode sends

A profile of `bid-lookup-cached` at 20,000 operations/s per core, with tracked reads, showed 60% of the
samples in the kernel, nearly all in TCP, and 10% in idle polling. No function of `src/replication` or
`src/rpc` had more than 0.5%. The loop sends once per socket and iteration, but an iteration is so short
that a send carries about one message. Each read thus paid for two internode sends and receives.

- **Hold only requests** was rejected on paper. Each response would take the held requests along, and
  the answer to those would do the same, so the connection would still send once per round trip.
- **A minimum interval between sends, for all frames.** The first frame after a pause leaves at once.
  The interval is proportional to the core's load, so that a lightly loaded core adds almost nothing.

3 nodes x 2 cores, 40,000 users, 150,000 operations/s, 5 s per run, in this order, while other CPUs
were compiling. CPU is the server's busy time per operation.

| `internode_send_interval_us` | CPU | Read p50 | Read p99 | Hedges on one node |
|---|---|---|---|---|
| 0 | 35.8 us | 0.19 ms | 0.54 ms | 4,012 |
| 200 | 28.4 us | 0.32 ms | 0.64 ms | 14,525 |
| 400 | 27.8 us | 0.52 ms | 0.98 ms | 17,435 |
| 0 | 36.8 us | 0.20 ms | 0.92 ms | 5,858 |
| 200 | 30.3 us | 0.34 ms | 0.72 ms | 15,657 |
| 100 | 32.6 us | 0.23 ms | 0.56 ms | 6,066 |

200 us: 19% less CPU per operation for 0.13 ms of median latency. 400 us gains almost nothing more.
The minimum hedge delay rose from 200 to 400 us in the same change, for all rows above.

The gain at saturation was not measured and is probably smaller, because long iterations batch by
themselves. Hedges rise to about 4% of reads; they are checks that share a send.

## Client sockets

With internode batching alone, a core at 40,000 operations/s made 34,000 sends and 42,000 receives a
second, and 55% of its samples were in the kernel. A send cost 9 us and a receive 3 us. Another 5.6% went
to `tcp_cleanup_rbuf`: Linux sends an empty acknowledgement when a process reads two small segments
without having sent anything in between.

- **A second ring for client sockets, entered once per interval,** was rejected on paper. It delays an
  idle connection too.
- **One interval for all sockets** was rejected on paper. A read crosses the internode sockets twice, so
  those need a shorter interval than the eight client sockets.
- **A per-socket interval, with single-shot receives.** The receive is submitted right after the send,
  which has just acknowledged the waiting input. Chosen, and the internode hold moved into the same code.

Socket batching by itself, 4 s runs while other CPUs were compiling:

| Operations/s per core | CPU per operation before, after | Sends/s before, after | Receives/s before, after |
|---|---|---|---|
| 40,000 | 24.1, 21.3 us | 31,200, 20,800 | 40,800, 21,600 |
| 50,000 | 19.5, 18.1 us | 23,100, 19,700 | 36,300, 19,900 |

That is less than expected, because a saturated loop batches by itself. One client send in five is still
accompanied by an empty acknowledgement.

The interval, together with [read batching](read-batching.md), on a quiet machine. Cells are read p99 in
ms and CPU per operation in us, from one 4 s run:

| Client, internode interval in us | 40,000 per core | 60,000 | 80,000 | 100,000 |
|---|---|---|---|---|
| Before both changes: 0, 200 | 1.34, 22.7 | 168, 16.6 | | |
| 300, 200 | 1.11, 19.9 | 2.10, 15.4 | 21, 11.9 | |
| **500, 200** | 1.51, 19.2 | 1.93, 14.0 | 3.15, 11.0 | 115, 9.6 |
| 700, 200 | 1.54, 18.2 | 2.03, 13.3 | 71, 10.8 | |
| 500, 100 | 1.21, 19.4 | 2.16, 15.1 | 44, 11.7 | |
| 500, 200, and the client library does not batch | 1.41, 18.5 | 2.16, 14.2 | 23, 11.3 | |

A read waits up to one interval to be received and one more to be sent. About 1% need a second exchange
and missed the next send, so a read that has taken 1.5 intervals now ends the interval. That was not timed
by itself. At the same time batching was set to start at 30% load instead of 20%.

## Sending when the reads have finished

The variants below were switches in one binary, changed between runs of 1 or 2 s on one cluster. The quiet
machine had an older CPU than the busy one. A core's busy time shrinks little when work is removed, because
its iterations get shorter, so a gain shows better in p99 near saturation.

A read used to wait a whole interval between its receive and its send. Now the interval spaces only the
receives, and a connection sends when its last read has finished. Quiet machine, profile-guided build; the
new rows also have a longer client interval (250 us) and 600 us between syncs:

| Client sockets | p99 at 90,000 per core, ms | p50; p99 at 22,000, ms |
|---|---|---|
| Send and receive every 500 us | 8.4, 2.16, errors | 0.42; 1.05, 1.03, 1.00 |
| **Receive every 700 us, send when finished** | 2.03, 1.77, 1.90 | |
| The same, with all sockets read at one tick | 3.47, 1.67, 4.59 | 0.34; 0.92, 0.77, 0.83 |
| The same, and batching starts at 55% load | | 0.26; 0.83, 0.72, 0.79 |

The send rule alone, on the busy machine at 70,000, gave 1.38, 1.38, 2.82 against 1.70, 1.41, 2.42 ms, which
is no clear gain. The default is 600 us, to leave more of the budget to disk reads.

- **Wrong guess: one tick for all sockets is better,** since batches are eight times as large. It saved 7% of
  the sends, but each read then waits for the whole batch twice: p50 was 1.31 ms instead of 0.88.
- **Batching only in the client** (700 us) raised receives by 25%, and p99 from 1.4 to 2.8 ms at best.
- **300 us instead of 150 in the client library** gave 8.7, 8.3 against 9.3, 8.9 us per operation, and no
  difference in a second series. It was kept because the client's threads were 53% busy instead of 58%.
- **Multishot receives for sparse connections,** at 128 connections: 23.5, 25.3, 25.4, 23.9, 23.8 us against
  22.8, 24.3, 24.9, 24.7, 23.4. Removed.
- **Reno instead of this machine's BBR** looked better in one series at 128 connections and equal in two others.
  The system's choice stays.
- **Intervals keep growing** to 1.3 times their value between 80 and 95% load. Not timed by itself.

## One-way checks

A check waited for the internode interval in each direction. An answer from memory now leaves at once, since
the requests were batched already, and the interval is 400 us. That saves sends only if a socket carries checks
in one direction, so in a small cluster batches go to the next node id. Quiet machine, 83,000 per core:

| Variant | CPU per operation, us | Median p50, ms | Runs with errors |
|---|---|---|---|
| 200 us both ways | 10.8, 10.4, 10.8, 10.8, 12.0, 10.4 | 1.25 | 4 |
| 320 us both ways | 10.5, 9.7, 10.3, 9.7, 12.0, 9.8 | 1.18 | 1 |
| One checker, 200 us | 10.1, 11.0, 9.5, 18.6, 11.4, 9.7 | 1.28 | 3 |
| **One checker, 400 us, immediate answers** | 9.9, 9.8, 9.4, 9.5, 10.3, 10.0 | 0.93 | 0 |

That version chose one checker for all reads. A test showed that the other peer then seems silent during a
disk stall, so the choice now applies only to batches of cached reads.

## Other costs of the loop

- **The stall detector** armed its timer 4,000 times a second. Profiles gave it 1.3%, but without it an
  operation took 9.8, 9.6, 9.1, 9.6, 9.5 us against 10.5, 10.5, 10.0, 9.7, 9.8, or 4% less. A series at saturation was too
  noisy to confirm that. A busy core now arms it every 2 ms, unless a stall had no backtrace.
- **Log syncs** at 3,300 a second took 7% of a core in a profile. An interval of 600 us halved them, and gave 9.1, 9.0,
  8.6, 7.9, 9.0 us against 8.3, 9.5, 9.0, 8.7, 8.4, which is within the noise. A busy core keeps 500 us.
  `bid-lookup` needs 1 to 2 ms (0.25% late reads against 1.5%), but a read whose replicas differ waits for a
  sync, so the interval grows with the rate of disk reads.
- **Cache compression** took 8% of a saturated core once the cached data had outgrown the cache, because writes
  decompress partitions. A busy core with few disk reads skips it. The gain was not timed.

## What remains

With 128 connections per core each send carries one response. Empty acknowledgements take 3% of the samples,
and 8% under overload. At 22,000 operations/s per core p99 is still 0.9 ms, against 0.6 without batching, and an
operation reports 31 us: it has 1.2 sends of its own, on a core that has nothing else to do.

## Sparse connections

A connection with 300 requests a second never has two in one interval, but paid for a timer, a failed receive and a new poll
for each: an estimated 4% of a core, from a profile. It now uses a multishot receive until its mean gap is below two intervals. The earlier
series above found no gain in that, and it was again not timed by itself.

Writes and their acknowledgements now wait longer than reads, so that they leave with a check or its answer.

## The interval with four peers

Twelve nodes of one core, with four peers each, still made 13,000 internode sends a second at 33,000 operations/s, with a median latency of only 0.4 ms.
One run of 4 s each on a quiet machine, as read p99 in ms and CPU per operation in us:

| Interval, us | Client threads | 30,000 per core | 35,000 | 40,000 |
|---|---|---|---|---|
| 400 | 16 | 3.67, 27.7 | 6.03, 25.7 | |
| 400 | 10 | 1.80, 25.1 | 2.69, 23.8 | 8.9, 22.4 |
| 700 | 16 | 2.36, 24.5 | 2.49, 23.1 | |
| 700 | 10 | 1.34, 23.6 | 1.44, 20.4 | 3.8, 19.7 |

- The interval now grows with the square root of the peers, to 600 us at four. A fixed 700 us was rejected on paper, because three nodes with
  dense connections also spend 600 us on receives, and have a p99 of 1.7 ms at 85,000 per core.
- **Sixteen polling client threads slow the servers,** by up to 12% of their CPU time. The 32 CPUs are probably hyperthreads of the host, which was not verified.
  The fleet shape therefore uses ten. The generator kept its schedule in all these runs.
- The busiest core had 90% load where the mean was 77%, so skew takes about a sixth of the rate.

## Longer intervals and a minimum loop period: no gain at the peak

At 20,000 operations/s per core, a batching factor of 2 had saved 13% of the CPU time, and a pause that makes each loop iteration last 200 us had saved 12%. Both were then tried where it matters: on twelve nodes of one core,
with `bid-lookup-cached` at 38,000 operations/s per core, just past the highest rate that passes. Two rounds on an otherwise idle machine, whose noise is visible in the first row:

| Variant | Late reads, % | CPU per operation, us |
|---|---|---|
| Unchanged | 15, 4.5 | 24.0, 22.7 |
| Full intervals from 60% load, factor up to 1.6 | 9.1, 10 | 23.0, 22.9 |
| Full intervals from 55% load, factor up to 2 | 8.8, 17 | 21.9, 22.9 |
| `internode_send_interval_us` 1,000 | 17, 14 | |
| Loop period of 100 us | 3.1, 5.0 | 21.6, 22.2 |
| Loop period of 200 us | 32, 50 | 23.3, 23.8 |

Longer intervals raised the median from 0.75 to 1.0 ms to 1.1 to 1.3 ms. The period of 100 us looked promising, so it ran again, side by side with the unchanged server on six nodes each. At 34,000 operations/s
it took 24.9 and 25.5 us against 25.0 and 24.1, with 1.8 and 3.2% late reads against 1.3 and 0.6%.

**Neither was kept. The wrong guess was that CPU time saved at medium load is capacity.** A loop that is nearly saturated has long iterations and a large factor already, so both changes only remove work
that a core does because it has the time.

## Empty acknowledgements: measured, not removed

Linux sends an empty acknowledgement when a process has read two small segments without sending, and the socket holds no more receive memory. In a small program with 128 connections, that happened for 0.19 of the
requests, and cost 0.5 us per request. Profiles of the server gave 0.5 to 0.9 us.

- **A transmit timestamp that stays in the socket's error queue** counts as receive memory, and removed all of them: 7.1, 7.3, 7.6 us per exchange against 7.7, 7.8, 8.0. But the socket then always polls as `POLLERR`, so by the kernel's logic
  a blocked send or a new receive would retry and then block a kernel worker. The timestamp would have to be removed before each, and can arrive late. That is too fragile for 2%.
- **Receiving only after the response** would delay a fifth of the reads by a whole read's latency. Rejected on paper.
- [Datagrams](datagram-lookups.md) have no acknowledgements, so the C++ client avoids most of this cost.

## A second check in each interval

The TCP counters of saturated cores showed about 2,000 sends a second on each end of a link, where the interval allows 1,300. At the end of a loop iteration, a check batch closed before the reads that had arrived in that
iteration were planned. They opened a new batch, which computed its send time from the previous send, because the pending one had not started yet. It was due at once, and left in the next iteration.

The closing batch now waits for those reads, in a second pass over the tasks that end an iteration. These are the internode frames of one simulated core in 500 ms, nearly all of them checks and their answers:

| Lookups/s on three cores | 50,000 | 70,000 | 90,000 | 110,000 | 130,000 |
|---|---|---|---|---|---|
| Before | 4,684 | 4,049 | 3,737 | 3,463 | 3,253 |
| After | 4,261 | 3,483 | 2,970 | 2,560 | 2,045 |

The longest latency did not rise at any of these rates. The calculated gain at the fleet's peak was up to 0.1 sends and 0.8 us per operation. **Real processes showed half of those sends, and no gain in CPU time that exceeds the noise.**
Two clusters of six nodes ran side by side on the benchmark machine, three times. The second also had the [bypass of leftover copies](local-copies.md#copies-that-an-outage-leaves).

| Load per core | CPU per operation before, us | After | Sends per operation before, after |
|---|---|---|---|
| 28,000, C++ client | 30.5, 29.0, 28.5 | 29.6, 29.5, 29.2 | 1.33, 1.28 |
| 22,000, stock routing, 0.4 to 1.1% steal time | 40.1, 40.1, 38.6 | 39.5, 39.4, 38.4 | |

A core that saves work also shortens its intervals, which probably took back a part. The changed functions had no compiler profile.

## Links that carry reads in both directions

With stock routing, each link carries fetches from the preferred replica both ways. An answer from memory leaves at once and takes the waiting requests along, whose answers do the same. An interval thus has
three or more sends on a link instead of two: 2,600 a second on each end at 26,000 operations/s per core.

Commit 7696209d lets the answers to fetches wait for the interval, so that only the check and its answer cause a send, and a48e3d74 removes that again. One run each on the benchmark machine,
before the correction of the previous section, without and with it:

| Operations/s per core | CPU per operation, us | Sends per operation | Late reads, % |
|---|---|---|---|
| 22,000 | 39.6, 37.2 | 1.45, 1.39 | 2.9, 4.3 |
| 26,000 | 35.1, 33.4 | | 17, 14 |

It saves 5% of the CPU time, but half of the fetches then take up to two intervals, and the tail was no better.

## Second rounds

A read that overlaps a write waited for the interval in its check, its digest round and the round that follows the sync. Up to 500 such rounds a second now have sends of their own, which is at most 1% of a core.
Beyond that, as while a replica catches up, they are batched as before. This was timed only together with the [parts of large waves](multi-partition-reads.md#latency-of-a-bid).

## What a profile still shows

Outside the storage engine, no source line of the process has more than 0.06 us per operation, and no function more than 0.5 us. The receive buffers were 16 KiB apart, so their first lines competed for a few cache sets; they are now staggered,
for an estimated 0.1 us that was not timed. Reusing the buffer that was freed last was rejected on paper: it rewrites descriptors that a kernel worker may already have taken.
