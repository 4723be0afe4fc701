# Bulk writes that yield to lookups

## The problem

A daily refresh keeps 2,048 writes in flight. Nothing slowed it but a lagging replica, so it took all that the cores and the disk could give.
On twelve nodes at half the usual load it wrote 33,800 rows/s per core, and 6.0% of the lookups were late (11% in the worst second).
It needs only 13,300.

## The design

| Question | Decision | Rejected |
|---|---|---|
| What is a bulk write? | One from a connection with several requests in flight and under one read for 16 writes, or from a role with `workload_type = 'batch'` | Any connection with many writes in flight. A closed-loop client that mixes reads and writes would fill up with waiting writes, and lose its reads too |
| What is limited? | The bulk requests that a core executes at a time | Their rate. It needs a cost for batches and a timer. A window also slows down by itself when a replica does |
| How do replicas take part? | Each acknowledgement has one byte of load, which steers the coordinator's limit | A low priority on the replica. The writes would still fill its log queue and its connections, and every write would need a flag |
| What bounds the wait? | After 500 ms the limit rises whatever the load | A least rate. A stream above it would fall behind for ever on a busy cluster, and cannot be told from a bulk load |
| When is it off? | Under 100 lookups/s on the core and on its replicas | Always on. A load into an idle cluster would lose a quarter of the CPU |

## Results

Twelve nodes x 1 core of 256 MiB on one disk, 8,000 operations/s per core, and 2,048 writes in flight. One run each, of 13 s with the limit.
They are of a prototype with a fixed latency threshold.

| Variant | Late reads | Refresh, writes/s per core |
|---|---|---|
| No limit, on another host | 6.0% | 33,800 |
| High from a load of 0.75, or if 1% of the lookups take 1.0 ms | 0.47% | 16,700 |
| The same with 1.4 ms, which was chosen | 0.24% | 20,800 |
| The load alone | No result: the host had 30% steal time | 5,000, at the least limit |

The load alone was the first design. On three local nodes it let the limit reach 350 at a load of 0.63, because a write costs only 5 us on each replica.
So many writes at once hold a core for milliseconds, and their flushes fill the disk, neither of which the load shows. Whether the load is still needed beside the latency was not measured.

## Wrong guesses

The figures are from the simulator: three cores, 12,000 operations/s, and 2,048 writes in flight.

- **The foreground load alone is no signal.** With a threshold of 0.75 the limit rose to its maximum, and 55 to 78% of the reads were late. The foreground stayed at 0.55, because flushes and
  compaction with a full backlog take as much time as it does. The signal now includes the background slices that ran by their shares: 0.3% late at 19,000 writes/s,
  against 83 to 100% and errors without a limit.
- **A full flush backlog as a second signal** cost throughput and gained nothing: 9,900 writes/s instead of 34,800 on a cluster with spare time. With little memory a flush is often at that backlog.
- **An increase in every interval** would let the limit grow during a stall, which then ends in a burst. It now waits until the whole limit has been admitted again.
  One step for each such round was too slow on a link of 20 ms, where a stream waited 940 ms. The steps now accumulate up to a factor of 2, and it waits 670 ms.
- **Every read as a sample.** On a slow network, a driver's queries of system tables were the fastest reads, so all lookups counted as late. Only reads of user tables count now.

## Costs

- A stream of writes on connections of its own waits for up to about 700 ms if a core is over 75% busy or has late lookups, and the stream needs more than 8 writes in flight there. `workload_type = 'interactive'` exempts it.
- Bulk requests are never shed, so an open-loop writer that exceeds the capacity is slowed by TCP and times out at its client.
- On a network with a round trip of over 1 ms, lookups at `ONE` make those at `QUORUM` count as late, which keeps a bulk load at the least limit.
- An unprepared bulk statement is compiled twice.
- A coordinator that is no replica sees only its own load, because forwarded writes do not carry that byte.
