# Rates of 0.4.0, and why a rate decays

[docs/internals/performance.md](../../docs/internals/performance.md) has the machine and the final runs. Rates are operations/s per core on
12 nodes x 1 core. *Half scale* is 256 MiB per core and 1,100,000 users.

## Making the measurement trustworthy

- **The first baseline was nearly useless.** It used 16 polling generator threads, and had up to 15% steal time. The disk then saturated at 55,000 reads/s, with a latency that
  followed the steal time. In its least disturbed pair, at 16,000, `e52c9b1` took 46.5 us per operation and `cefcb5f0`, with the safety mechanisms, 46.8.
  All four later runs of `e52c9b1` had 3 to 15% steal and collapsed; those of `cefcb5f0` between them had under 1%. The cause of that difference is unknown.
- **Wrong guess: that the generator's threads caused it.** On another host, 16, 8 and 6 threads gave 38.0 and 38.2, 37.2 and 37.5, and 36.0 and 38.7 us at 20,000, all passing.
  Eight threads are 72% busy at 30,000, and fall behind at 40,000. Ten keep up there.
- **Consecutive runs of one binary differ by 10%**: 34.6 and 38.6 us. Small changes were therefore compared *side by side*: two clusters of six nodes at the same time,
  with the sides swapped between rounds. A pair still differs by about 0.8 us by chance. That method cannot compare the load on the disk, which both share.
- **The benchmark parsed only 256 KiB of `/metrics`**, so large nodes always passed its backlog check. It now parses the response as it arrives, and reports steal time and a time series.

## Why a rate decays

Half scale at 20,000, before the cache's changes, with 0.04% steal:

| Seconds | Cached partitions | Disk reads/s | Reads per miss | Compaction, MB/s | Late reads, % |
|---|---|---|---|---|---|
| 0 to 10 | 379,000 | 46,000 | 0.96 | 26 | 0.2 |
| 80 to 90 | 304,000 | 52,000 | 1.02 | 62 | 0.8 |
| 110 to 120 | 284,000 | 54,000 | 1.03 | 98 | 2.4 |
| 230 to 240 | 229,000 | 60,000 | 1.02 | 86 | 0.6 |

**The cause is the workload's appends**, which enlarge the cached partitions. The [cache's changes](../design/cache-policy.md) slow that down: at full scale and 23,000, `4cb73b00`
went from 43,000 to 51,000 reads/s in 300 s. The rolling merge starts after 100 to 200 s and doubles compaction, which is a smaller effect. These suspects were cleared:

| Suspect | Finding |
|---|---|
| More runs per miss | 1.01 to 1.04 reads throughout, and 1.19 with `--stock-routing` |
| Bursts of compaction | In bins of 50 ms, the mean read latency was no higher at 200 to 300 MB/s of writes than under 100 MB/s. The scheduler backs off when reads are late, so this is weak evidence |
| Log syncs and sequential writes | At 55,000 reads/s, `fio`'s p99 was 0.36 ms alone, 0.37 ms with 2,000 syncs/s, and 0.51 ms with 200 MB/s of writes as well |
| The block layer's scheduler | With `none`, 1.15 and 0.65% of the reads were late; with `mq-deadline`, 0.16 and 0.09% |

A block trace at 21,000 had 58,000 lookups/s, 4,200 small writes, 3,000 inode writes (this ext4 has no journal), 1,400 cache flushes, 800 large
requests and 35 discards. So compaction was left as it is.

**Unexplained:** in three of four runs of 300 s, 3 to 11 bins wrote over 500 MB/s, with a mean read latency of 3 to 9 ms. They may be the worst seconds.
Flushes or new log segments with a full backlog on several nodes at once are the first suspects.

## Changes, side by side

CPU per operation in us, one figure for each round. Runs lasted 6 s.

| Change | Load | Without | With |
|---|---|---|---|
| Lookups in datagrams (0.9 to 1.7% steal) | Cached, 38,000 | 25.7, 25.0, 25.4 | 24.0, 23.6, 23.3 |
| TLS through `SSL_read` and `SSL_write` | Cached, 25,000 | 29.1, 28.0 | 35.9, 34.9 |
| TLS with its own records, over TCP; with datagrams | Cached, 25,000 | 31.8; 29.3 | 34.7; 30.7 |
| Batched writes, batched checks of misses and reused plans | 20,000 | 39.4, 41.5, 41.3 | 38.4, 39.9, 39.7 |
| Each of these three alone | 20,000 | 39.2; 40.6; 39.5 | 37.9; 41.8; 37.6 |
| A minimum loop period of 100 us (not adopted) | Cached, 34,000 | 25.0, 24.1 | 24.9, 25.5 |
| An internode send interval of 400 us (not adopted) | Cached, 38,000 | 22.6, 22.8 | 22.0, 23.7 |
| Splitting hot and cold code (not adopted) | 20,000 | 39.7, 40.2 | 39.1, 39.8 |

Longer batching was measured in consecutive runs at 38,000, cached. A factor of 1.6 or 2 left the CPU time at 22 to 23 us, and gave 9 to 17% late reads
against 4 and 15%. A loop period of 200 us gave 32 and 50%. A saturated loop batches by itself, so the factor is unchanged.

## The confirmed rates of `83ad5fc1`

These are all measured runs of commit `83ad5fc1` on the fleet shape after its warm-up, in order. The `bid-lookup` runs share one data set, which grows
throughout, and the cluster was restarted before each run of 300 s and each cached run of 60 s. Steal time was under 0.1%, and no request failed.

| Workload | Rate | Seconds | Result | Read p50 / p99 / p99.9, ms | Late reads; worst second, % | Write p99, ms | CPU per operation, us | Disk reads per lookup |
|---|---|---|---|---|---|---|---|---|
| `bid-lookup`, just after the load | 24,000 | 15 | **Failed** by its writes | 0.52 / 1.80 / 6.2 | 0.77; 3 | 10.2 | 33.5 | 0.19 |
| | 27,000 | 15 | Passed | 0.51 / 1.44 / 4.6 | 0.32; 3 | 6.4 | 28.9 | 0.18 |
| `bid-lookup` | **20,000** | 300 | Passed | 0.37 / 1.05 / 3.3 | 0.19; 9 | 5.8 | 34.4 | 0.19 |
| | **20,000** | 300 | Passed | 0.34 / 1.11 / 8.1 | 0.30; 8 | 6.3 | 33.6 | 0.23 |
| | **20,000** | 300 | Passed | 0.34 / 1.05 / 3.2 | 0.18; 5 | 6.3 | 33.3 | 0.25 |
| The same with `--stock-routing` | **14,000** | 60 | Passed | 0.37 / 1.34 / 4.0 | 0.25; 3 | 5.8 | 46.8 | 0.33 |
| | **14,000** | 60 | Passed | 0.31 / 1.01 / 2.5 | 0.14; 2 | 5.1 | 43.4 | 0.33 |
| | **14,000** | 60 | Passed | 0.34 / 1.21 / 3.5 | 0.23; 3 | 5.6 | 44.9 | 0.33 |
| `bid-lookup-cached` | 36,000 | 6 | Passed | 0.51 / 1.44 / 2.3 | 0.18; 1 | 6.0 | 21.6 | 0.01 |
| | 40,000 | 6 | Passed | 0.54 / 1.64 / 3.1 | 0.42; 1 | 5.9 | 19.4 | 0.00 |
| The same on `fe9a332e`, with new data | **40,000** | 60 | Passed | 0.62 / 1.83 / 3.3 | 0.68; 4 | 6.4 | 20.2 | 0.00 |
| | **40,000** | 60 | Passed | 0.59 / 1.60 / 2.6 | 0.33; 1 | 6.2 | 20.0 | 0.00 |
| | **40,000** | 60 | Passed | 0.54 / 1.54 / 2.9 | 0.30; 3 | 6.0 | 19.4 | 0.00 |

- **20,000 is the highest confirmed rate of `bid-lookup`, and not a measured maximum.** The cores were two thirds busy. A slightly earlier commit, `4cb73b00`, **failed** at
  23,000 for 300 s on a busier host, with 1.8% late reads and 0.008% errors. With `--stock-routing` it failed at 18,000.
- **Short runs do not establish a sustained rate.** The workload's appends enlarge the partitions, so the cache holds fewer of them. Over the three runs,
  disk reads rose from 36,000 to 53,000/s, and the bytes written per byte of new rows from 10 to 15. That growth had not ended.
- **Peak resident memory** was 104% of the budget.
