# Keeping lookups on time while a core sheds

## Problem

At 1.5 times its saturation, a cluster served as much as ever, but with a read p50 of 9 to 13 ms. A bid cannot use such an answer. Writes were rejected like reads.

## What made them late

Six nodes of one core, 128 connections each, stock routing and cached data, on a busy machine that saturated at 41,800 operations/s per core. One run of 2 s each, at 1.5 times that; rates are per core.

| Variant, each added to the previous | Reads within 2 ms | Served reads | Their p50, ms | Failed writes |
|---|---|---|---|---|
| Unchanged | 3,217 | 36,609 | 8.7 | 30% |
| No longer batching intervals for shed connections | 7,829 | 34,546 | 4.3 | 33% |
| Lookups are rejected after 0.2 ms instead of 2, and writes after 10 | 9,014 | 27,008 | 2.7 | 3.2% |
| 0.3 ms, and 4 admissions in each loop iteration | 15,010 | 20,340 | 1.3 | 1.4% |
| 2 admissions | 16,383 | 18,030 | 1.1 | 3.1% |

**Wrong guess: the admission queue is the delay.** With almost no queue, p50 was still 2.7 ms. A saturated core admits for a whole time slice, the sends and replica work of those requests make each iteration long, and a quorum read waits for
several iterations of two cores. A controller that steers admission by latency was thus not needed, and would also have reacted to slow disks and distant replicas.

## What failed

- **A pause after the admissions,** to leave idle time: 100 us served 832 reads/s, and failed 41% of the writes.
- **Serving deferred lookups in idle moments,** so that shedding needs no other exit: 12,075 instead of 15,010 on time.
- **Sparing writes in every mode.** A write costs several lookups. At three times saturation with 8 connections per core, 42% of the peak succeeded.
- **Starting the mode only after a [verification](verified-shedding.md) at full throughput.** With deep queues a core serves far more than a closed loop of 256 shows, so cores kept returning to a standing queue of 30 to 60 ms: 4,831 on time.
- **Ending the mode above 65% of admitted requests.** The less busy cores left it; see the second row below.

## Result

A quiet machine with 32 cores; cached data, stock routing, checked answers, and 1.5 times the closed-loop rate of the same run. Three runs of 2 or 3 s for each variant, switched in one process, so they confirm no rate. Reads within 2 ms, per core:

| Variant | 6 x 1 cores, 132 connections each | 3 x 1 cores, 8 connections each |
|---|---|---|
| Without the mode | 2,868; 1,164; 3,549 | 316; 3,899; 1,328 |
| 2 admissions, up to 65% admitted | 21,860; 11,791; 15,085 | 48,633; 46,469; 25,846 |
| 2 admissions, up to 90% | 24,082; 19,708; 17,753 | |
| The same without the exemption of light connections | 28,723; 20,705; 22,398 | |
| **3 admissions, up to 90%** | 30,326; 17,327; 19,847 | |
| 4 admissions, up to 90% | | 60,710; 61,374; 56,963 |
| Operations/s at saturation | 35,031; 40,980; 43,397 | 104,659; 101,146; 92,077 |
| The highest step with at most 1% of late reads | 24,521; 24,588; 30,377 | |

In the chosen row, 0.1% to 0.4% of the writes failed, against 18% to 24% without the mode. It served 35,461, 20,073 and 22,919 reads/s, against 35,480, 38,976 and 44,608.
The exemption stays, so that a light client is not shed for a heavy one. The limit of 5 s on the mode was 12.8 s in these runs, which were too short to reach it.

With the second row's settings:

- At twice the saturation, 16,201, 2,300 and 3,164 reads/s were on time. That is where the mode ends.
- At three times, 95% to 125% of the saturation succeeded, nearly all late.
- After 2 s of extra load beside 0.65 of the saturation, errors ended within a second.

## Limits

- A queue below 2,048 requests is never shed, so all reads are late in a band just above saturation.
- The mode lowers the capacity. After an overload, a rate between about 0.8 and 1 times the saturation can be shed for up to 5 s longer.
- Unprepared lookups are not recognized before their admission, so they do not start the mode.
- The simulator charges for each yield check, so a rejection costs about half a request there. The mode then ends at 1.5 times saturation, and `CpuOverloadTest` offers 1.2 times.
