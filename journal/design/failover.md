# The first seconds after a failure

## Problem

Kills on 12 nodes at 17,000 operations/s per core refused 0, 207, 0, 3,141 and 0 reads, and their worst seconds had 0.7% to 10.7% late. Release 0.3.0 had refused none.

- **A waiting miss kept its request memory**, about 30 KB that are mostly reserved for its response. A core of 256 MiB therefore had room for about 130, which arrive in 30 ms after a kill.
  A disk stall of 100 ms overflowed the queue, and shedding then refused the whole backlog, although the disk could have served it a moment later.
- **The failed node's spans gained the read role after 3 s**, all at once. That is when the extra reads equal the cost of their merge, but the caches are still cold then.
  The rolling merge rose from about 20 to over 100 MB/s, its allowance doubled, and the loading of resident runs took memory from the cache.

## Decision

**Admission lends the memory of waiting misses** to other requests, which allows six times as many. **A long queue defers instead of refusing:** it serves the newest miss first,
and its backlog when the disk has room. It sheds only after 500 ms. [The manual](../../docs/internals/overload.md#an-overloaded-disk) has the states.

**A span that is not preferred gains the read role in steps** of 1/32 of the resident budget, at the whole budget in two minutes, and only while its runs fit beside the others.

| Option | Verdict |
|---|---|
| Refuse after 1 s instead of 10 ms, without lending | Prototyped: no refusal in two kills. Misses then use up the request memory, and hits wait behind them |
| Lend also for the reads that wait for another node | Not built. Under CPU overload all such reads look slow, and admission would lose its limit |
| The newest first as soon as the oldest is 2 ms old | Built first ("Serve the newest cache miss first once the oldest is late"; the next commit replaces it), and measured below. It delays a bounded client's reads by up to 500 ms without any overload, and their hedges leave copies that inflate the queue |
| The newest first only above the limit | 3 of 60 seeds had 8.8% to 9.1% late in the second second, because one queue filled slowly |
| No shedding state: refuse what exceeds the limit, and serve misses of 500 ms first | Rejected on paper. Each old miss that is served defers a new one, until all are late |
| Freeze the roles, or delay their change | Prototyped: no second peak. A long outage then keeps 2.2 reads for each moved miss, or has the same peak later |

## Kills

12 nodes x 1 core of 256 MiB with 1,100,000 users shared one disk of a quiet machine, without steal time. One binary switched between the variants, on one cluster.
Each node was down for 7 s, and the next kill followed 7 s after its start. The queue was the first version in the table above. No read failed and no answer was wrong in any kill.

| Variant | Worst second of each kill, % late | Most misses queued in a second | Peak of the rolling merge, MB/s |
|---|---|---|---|
| Before | 0.4, 0.7, 1.1 | 237, 483, 1,278 | 64, 62, 112 |
| Only the new queue | 0.9 | 889 | 123 |
| The new queue, frozen roles | 0.3 | 0 | 6 |
| **Both changes** | 5.3*, 0.2, 0.3, 0.1 | 5,070*, 17, 47, 10 | 0, 26, 63, 72 |
| Both, and a least read depth of 24 | 0.4 | 42 | 49 |
| Both, no removal of free files and no repacking of the log | 0.2 | 10 | 46 |

\* This kill was 30 s after the load, and the second before it had 4.2% late: the disk is slow after bulk writes. It refused nothing, where a kill on such a disk had refused 3,141.

The roles account for the gain in latency. The queue's gain shows only on a slow disk, and in the simulator.

## Simulated results

`DiskOverloadTest`, with the C++ client and with stock routing.

| Case | Before | After |
|---|---|---|
| A device that is 75% busy stalls for 100 ms: refused reads | 1,560; 1,601 | 0; 221. One of eight runs still refused 346 with the C++ client, because the backlog outlasted 500 ms |
| The same: late or refused reads in that second | 2.0%; 2.0% | 3.5%; 3.7% |
| The device serves 88%: late or refused reads in the second second | 5.9% to 10.0% in 12 runs, one of which failed | 5.1% to 7.4% in 60 runs |
| The same: late writes, where the test allows 9 | 0 to 5, and up to 16 after other changes of the schedule | 0 to 3 |

The late writes fell at the onset. `ReadQueue` waited for more slow reads than its depth of 32, and then lowered that depth, although only about 10 reads were in flight. It now uses that number for both.
Above the target it adds half a read in each period instead of one, which lowers the device's queue from 1.45 to 1.27 ms (calculated), and the late reads by one point.

`CapacityTest.ReplayAfterAnOutageMakesReadsLate` failed in its set-up with 1 of 8 seeds: an insert that may not be hedged reached the isolated node. Its inserts are now idempotent.

## Costs

- A backlog that is served keeps the device saturated for longer than one that is refused, so more reads are late after a stall.
- A deferred miss can take 500 ms, or be refused only then. That also applies to a bounded client with over half of the limit waiting on one core.
- With stock routing, two of three misses hold another node's memory, so the queue holds only 1.4 times as many as before.
- The keys of a failed peer need two or three disk reads for longer: about 45,000 reads/s instead of 38,000 in the seventh second.
