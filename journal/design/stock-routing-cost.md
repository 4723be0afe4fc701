# What stock routing costs

## Problem

`bid-lookup` passed at 18,000 operations/s per core with `--stock-routing`, for 39 us each, and at 24,000 with the C++ client, for 30 us. The guess was that the difference is the fetch, because half of the
operations carry their result twice. **That guess was wrong, and nothing below raised the rate measurably.**

## Where the difference is

Most of the 9 us is the rate: a less busy core batches less. On a busy machine, six nodes of one core with 128 MiB and 275,000 users had these costs at 14,000 operations/s per core, in consecutive runs of 4 s:

| | Stock routing | C++ client |
|---|---|---|
| CPU per operation, us | 48.5, 44.8, 49.4 | 45.7, 40.1, 50.0 |
| Disk reads per lookup | 0.37, 0.38, 0.42 | 0.34, 0.35, 0.38 |

One pair of profiles at saturation had 38.0 against 34.3 us. **The kernel had 3.0 us of that difference, and the process 0.6.** The C++ client sent about half of its lookups over TCP there, so the kernel's part is probably understated.

A fetch carries only the rows that the query selects, which are copied as bytes and transcoded once. Its checksum took 0.1 us per operation, and its copies less than 0.2. The handler's read of the cache replaces the coordinator's.
**A fetch that was free in the process would thus save under 2%,** so no denser form was built. The kernel has 60% to 64% of the busy time, and TCP sends alone 10.3 of the 38 us. Outside idle polling and `memmove`, no function of the process has more than 0.53 us.

## When the answer to a fetch leaves

An answer from memory leaves at once, so a link with fetches in both directions sends three or more times in an interval. An answer from disk waits for the next send, so a slow disk read costs two intervals.
"Add switches for when the answers to fetches leave" has these variants, and "Remove the switches for the answers to fetches" removes them:

- *Expedite:* an answer from disk leaves one interval after its request at the latest.
- *Alternate:* on such a link, an answer from memory waits for half an interval, or for a send that is nearly due. Each end then sends about once in an interval. It includes a form of *expedite*.

One cluster changed its variant each second, in random order. Cells are the medians of the seconds' late reads in % and read p50 in ms, then the mean CPU time in us and the sends per operation.

| Nodes; rate per core; seconds per variant; noise | Unchanged | Expedite | Expedite after half an interval | Alternate |
|---|---|---|---|---|
| 12; 13,000; 13; 2.8% steal time | 5.9, 0.62; 61.7, 1.71 | 4.9, 0.59; 63.0, 1.76 | 6.1, 0.59; 61.9, 1.74 | 6.5, 0.75; 60.8, 1.63 |
| 12; 10,000; 6; 1.7% steal time | 2.4, 0.42; 67.3, 2.03 | 1.9, 0.42; 67.1, 2.08 | 2.3, 0.43; 67.2, 2.09 | 2.8, 0.53; 67.9, 1.96 |
| 6; 16,000; 40; beside builds | 11.4, 0.50; 43.7, 1.75 | 11.3, 0.51; 44.1, 1.77 | | 11.2, 0.63; 42.6, 1.67 |

Six further combinations of waits and intervals saved at most 4% of the CPU time, each by raising the median. *Alternate* with a shorter interval equalled the unchanged server in sends.
*Expedite* looked better twice, but its stronger form and the longest series did not. **None was kept.** No row has a latency verdict, so a quiet machine near saturation might still show a gain in the tail.

## Local copies

A quarter of the [slots](local-copies.md), the default, and four times as many gave 0.17, 0.18 and 0.20 disk reads per lookup, for 66.4, 66.4 and 63.4 us. These were consecutive runs of 6 s after 10 s, and the steal time ended during the last. The default stays.

## Prefetches

Cells are shares of the busy samples in %, in three alternating profiles of 2 s at 14,000 operations/s per core with stock routing. The gains are far below the noise of the total CPU time.

| Change | Functions | Before | After | Kept |
|---|---|---|---|---|
| A request prefetches its whole connection | Those of `server`, and `start_request` | 5.1, 5.3, 4.9 | 4.0, 4.4, 3.9 | Yes |
| A fetch prefetches the slot of its key's last write | The handler, and the cache's read | 1.10, 1.03, 1.05 | 1.04, 0.91, 0.82 | Yes |
| The cache's main queue has 16 shards, whose loads overlap in a sweep | `CachePolicy` | 1.26, 1.38, 1.06 | 0.87, 0.93, 0.79 | No |

With datagrams the first row was 5.6, 4.6, 5.9 against 5.2, 5.6, which is no gain; a third profile failed to record. The shards change the order of evictions, whose effect on the hit rate was not measured, and 0.4% does not pay for that.
See "Shard the cache's main queue, so that the sweep's prefetches overlap" and "Remove the shards of the cache's main queue".

## The compiler's training

`scripts/train_profile.sh` runs the main job on three nodes and only with the C++ client. Its profile was compared with the counters of 30 s of stock routing on six nodes, with data larger than memory.
Blocks that the training makes hot had 97.6% of those counts, and cold or absent ones 0.04%. **The training was therefore left as it is.** With the profile of 0.4.0, 7.7% were in functions without a profile, half of that in `EntryMerger::merge_all`.

## What stands in the way

The kernel's TCP code: a receive and a send for each request, and about 0.6 internode sends at 18,000 operations/s. Fewer internode sends cost latency in every variant.
On twelve nodes with 256 MiB each, once the steal time had ended, the C++ client had 0.35% late reads and a p99 of 1.1 ms in 7 s at 28,000, and saturated at 49,100. Stock routing was not run at 24,000 on a quiet machine.
