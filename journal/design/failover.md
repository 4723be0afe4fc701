# The first seconds after a failure

## Problem

Kills on 12 nodes at 17,000 operations/s per core refused 0, 207, 0, 3,141 and 0 reads, and their worst seconds had 0.7% to 10.7% late. Release 0.3.0 had refused none.

- **A waiting miss kept its request memory**, about 30 KB that are mostly reserved for its response. A core of 256 MiB therefore had room for about 130, which arrive in 30 ms after a kill.
  A disk stall of 100 ms overflowed the queue, and shedding then refused the whole backlog, although the disk could have served it a moment later.
- **The failed node's spans gained the read role after 3 s**, all at once. That is when the extra reads equal the cost of their merge, but the caches are still cold then.
  The rolling merge rose from about 20 to over 100 MB/s, its allowance doubled, and the loading of resident runs took memory from the cache.

## Decision

**Admission lends the memory of waiting misses** to other requests, which allows six times as many. **A long queue defers instead of refusing:** it serves the newest miss first,
and its backlog when the disk has room. It sheds only after 500 ms to 1 s. [The manual](../../docs/internals/overload.md#an-overloaded-disk) has the states.

**A span that is not preferred gains the read role in steps** of 1/32 of the resident budget, at the whole budget in two minutes, and only while its runs fit beside the others.

| Option | Verdict |
|---|---|
| Refuse after 1 s instead of 10 ms, without lending | Prototyped: no refusal in two kills. Misses then use up the request memory, and hits wait behind them |
| Lend also for the reads that wait for another node | Not built. Under CPU overload all such reads look slow, and admission would lose its limit |
| The newest first as soon as the oldest is 2 ms old | Built first ("Serve the newest cache miss first once the oldest is late"; the next commit replaces it), and measured below. It delays a bounded client's reads by up to 500 ms without any overload, and their hedges leave copies that inflate the queue |
| The newest first only above the limit | 3 of 60 seeds had 8.8% to 9.1% late in the second second, because one queue filled slowly |
| No shedding state: refuse what exceeds the limit, and serve misses of 500 ms first | Rejected on paper. Each old miss that is served defers a new one, until all are late |
| Shed only when a miss is 500 ms old, and for 500 ms | Built. On disks with a cgroup limit, `disk-shortage` had 13.8% and 14.8% late on a busy machine, against 10.1% and under 10% before. Such a device serves a backlog at once, from the quota of newer misses, so no miss becomes old. `DeviceWithAQuotaDelaysFewRequests` had 10.0% and 11.0%. With a rule for repeated excesses, and shedding of up to 4 s, it has 4.0% and 4.6%. One further pair of scenario runs had 11.4%, against 12.5% before, with 6% and 7% late before the event |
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

## The outage

Three nodes x 2 cores of 128 MiB had 275,000 users and the full rate of the `outage` scenario, with both changes and a cut of 120 s. This is one run.

| Period | Steal time | Late reads in each second | Refused reads |
|---|---|---|---|
| The first 60 s of the cut | At most 0.1% | Typically 0.1% to 0.4%, at most 2.2% | 0 |
| The rest of the cut | 0.3% to 3.2% | 1% to 30%, and highest in the seconds with most steal time | 214 |
| The replay | 1.8% to 9% | 9% to 66% | About 9,200 |

Only the first row has a verdict. The second suggests that steal time caused the bursts of the [full outage](../measurements/full-outage-of-0.4.0.md), which had 0.43% on average.

**The replay's pace is unchanged.** In `CapacityTest.ReplayAfterAnOutageMakesReadsLate`, a backlog of 0.5, 0.25 and 0 made 11.0%, 8.2% and 4.8% of the reads late in the first 3 s.
With 0 the replay took 15 s instead of 9, so the late reads summed to 20 instead of 28 points. That device is nearly saturated without the replay, and no pace meets the target there.

**A cut-off node disturbs a shared disk.** It has no foreground requests, so its background work is unlimited: for 2 s it merged 245 MB/s and discarded 600 MB/s, in one run on a busy machine.

## Simulated results

`DiskOverloadTest`, with the C++ client and with stock routing.

| Case | Before | After |
|---|---|---|
| A device that is 75% busy stalls for 100 ms: refused reads | 1,560; 1,601 | 0; 221. One of eight runs still refused 346 with the C++ client, because the backlog outlasted 500 ms |
| The same: late or refused reads in that second | 2.0%; 2.0% | 3.5%; 3.7% |
| The device serves 88%: late or refused reads in the second second | 5.9% to 10.0% in 12 runs, one of which failed | 4.9% to 7.6% in 40 runs of the final queue |
| The same: late writes, where the test allows 9 | 0 to 5, and up to 16 after other changes of the schedule | 0 to 6 in those runs. With the later change "Steer the read depth of all cores by one latency target", 0 to 2 in 48 runs, and at most 7.4% late reads |

The late writes fell at the onset. `ReadQueue` waited for more slow reads than its depth of 32, and then lowered that depth, although only about 10 reads were in flight. It now uses that number for both.
Above the target it adds half a read in each period instead of one, which lowers the device's queue from 1.45 to 1.27 ms (calculated), and the late reads by one point.

`CapacityTest.ReplayAfterAnOutageMakesReadsLate` failed in its set-up with 1 of 8 seeds: an insert that may not be hedged reached the isolated node. Its inserts are now idempotent.

## Costs

- A backlog that is served keeps the device saturated for longer than one that is refused, so more reads are late after a stall.
- A deferred miss can take 500 ms, or be refused only then. That also applies to a bounded client with over half of the limit waiting on one core.
- With stock routing, two of three misses hold another node's memory, so the queue holds only 1.4 times as many as before.
- The keys of a failed peer need two or three disk reads for longer: about 45,000 reads/s instead of 38,000 in the seventh second.
