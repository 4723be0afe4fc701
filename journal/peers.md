# widecore and ScyllaDB side by side

## Problem

A ratio against a peer needs both systems on the same cores, with the same client and the same
durability. This entry records a first such comparison, on `bid-lookup-cached`.

## Result

**No rate was confirmed by three passing runs, for either system.** Other jobs kept the load average
of the 32-CPU virtual machine between 25 and 73, and the outcome often followed that load more than
the rate. The figures give an order of magnitude. Repeat them on an idle machine before publishing.

Rates are for the whole cluster of 6 cores. ScyllaDB had 4 GiB per core here, and widecore 2 GiB.

| Mix | Budget | System | Ops/s | Per core | Read p99 of three 20 s runs, ms | Passed |
|---|---|---|---|---|---|---|
| Standard | 2 ms | widecore | 180,000 | 30,000 | 1.97, 0.51, 0.67 | 2; one failed on write p99 |
| Standard | 2 ms | ScyllaDB | 3,000 | 500 | 1.67, 1.70, 2.49 | 1; one failed on write p99 |
| Standard | 5 ms | widecore | 220,000 | 36,667 | 0.83, 1.05, 19.40 | 2 |
| Standard | 5 ms | ScyllaDB | 6,000 | 1,000 | 3.01, 2.23, 20.97 | 2 |
| No `GROUP BY` | 2 ms | widecore | 180,000 | 30,000 | 0.52, 0.83, 6.95 | 1; one failed on write p99 |
| No `GROUP BY` | 2 ms | ScyllaDB | 6,000 | 1,000 | 1.34, 1.38, 2.16 | 2 |

The ratios of these rates are 60, 37 and 30. The 60 is the least reliable: ScyllaDB nearly held 2 ms
at 6,000 operations/s, and low rates suffer from the generator's delay. A more conservative reading
compares the rates at which queues start to build in short steps: 300,000 to 350,000 for widecore
against 12,000 to 15,000 for ScyllaDB, or **20 to 30 times**. No run had a wrong answer.

Not measured: Cassandra 5, `bid-lookup`, leveled compaction, and a load generator written elsewhere.

## Settings

- **Both:** 3 nodes x 2 cores on CPUs 0-5, RF 3, QUORUM, a log sync before each acknowledgement,
  loopback, one ext4 disk, 250,000 users. One `widecore bench` binary, shard-aware, on CPUs 8-15.
  After the load and one read of every user, runs used `bid-lookup --users 250000 --warmup 1`, which is
  the same traffic without another pass over all users. The clusters stayed up and took turns. Except
  in the first seven steps, the threads of the inactive ones were moved to CPUs 6-7.
- **widecore:** a release build of 7fc38a4 (possibly with uncommitted lint fixes), default settings,
  2 GiB per core. It predates e4b51d4, which batches internode sends.
- **ScyllaDB 6.2.3:** release flags, no link-time or profile-guided optimization, developer mode, no disk
  calibration, linux-aio, tablets off, 256 tokens per node, `commitlog_sync: batch` with a 2 ms window,
  1 GiB of commit log, size-tiered compaction, no compression, `speculative_retry` at the 99th percentile.
  The 2 GiB cluster had default polling. The 4 GiB cluster had `--poll-mode --lock-memory 1`.

## What was tried

- **2 GiB per core does not cache this data in ScyllaDB.** A node held 165,000 of 250,000 partitions
  and was evicting. That cluster failed 2 ms at every rate tried, from 1,500, and failed 5 ms at 3,000
  in 20 s runs. With 4 GiB a node held all partitions in 4.9 GB with no misses, so the comparison uses
  that. Memory and polling changed together; their separate gains are unknown.
- **`speculative_retry = 'NONE'`** was no better: 8 to 16% of reads late, against 3 to 16% with the
  default, in alternating steps. The default stayed.
- **Stock routing**, without the client's hedging, made no difference above the noise in one step.
- **Wrong guess: idle-priority busy loops on the client CPUs** would remove the generator's wake-up
  delay. They delayed it by tens of milliseconds instead. Those steps are invalid.
- **Wrong guess: lower rates would pass three times.** The second series ran under a higher load and
  was mostly worse than the first, for both systems. Its last four runs shared the measured CPUs with
  a test suite and are discarded.

## Caveats

- The runs last 20 s, not 120 s, and the search steps are coarse.
- ScyllaDB's vendor builds use XFS, a calibrated disk and their own toolchain. Later releases are
  probably faster.
- Runs append rows. widecore ran at higher rates, so its partitions grew much more than ScyllaDB's.
- widecore reported a compaction backlog of about 940 MB throughout. It rose to at most 1,277 MB
  and fell back.

## All runs

In time order; warm-ups and the short runs that followed each load are omitted. Latencies are in ms.
Load is the one-minute load average at the end of the run. G: the generator was behind its schedule.

### Search steps

| System | Variant | Ops/s | Seconds | Budget ms | Read p50 | p99 | p99.9 | Late % | Worst second % | Write p99 | Load | Result |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| ScyllaDB 2 GiB |  | 8,000 | 15 | 2 | 285.21 | 1342.18 | 1644.17 | 88.14 | 100.0 | 10.48 | 37 | fail, 12 errors |
| ScyllaDB 2 GiB |  | 1,500 | 5 | 2 | 1.18 | 4.33 | 7.73 | 11.54 | 14.1 | 5.64 | 35 | fail |
| ScyllaDB 2 GiB |  | 3,000 | 5 | 2 | 1.08 | 4.59 | 8.65 | 12.59 | 18.6 | 5.24 | 34 | fail |
| ScyllaDB 2 GiB |  | 6,000 | 5 | 2 | 1.51 | 10.75 | 17.30 | 34.62 | 41.8 | 5.50 | 32 | fail |
| ScyllaDB 2 GiB |  | 12,000 | 5 | 2 | 637.53 | 2000.51 | 2000.51 | 99.96 | 100.0 | 10.75 | 31 | fail, 1221 errors |
| widecore |  | 200,000 | 4 | 2 | 0.35 | 1308.62 | 1375.73 | 18.80 | 19.8 | 1308.62 | 30 | fail |
| widecore |  | 300,000 | 4 | 2 | 0.88 | 113.25 | 146.80 | 15.88 | 22.3 | 111.15 | 30 | fail |
| ScyllaDB 4 GiB |  | 1,000 | 5 | 2 | 0.72 | 1.74 | 3.47 | 0.51 | 0.9 | 5.50 | 32 | pass |
| ScyllaDB 4 GiB | stock routing | 3,000 | 5 | 2 | 0.57 | 5.11 | 9.18 | 3.23 | 3.7 | 6.16 | 33 | fail |
| ScyllaDB 4 GiB | no GROUP BY | 3,000 | 5 | 2 | 0.49 | 1.28 | 2.69 | 0.21 | 0.4 | 6.16 | 34 | pass |
| ScyllaDB 4 GiB |  | 6,000 | 5 | 2 | 0.54 | 2.23 | 11.80 | 1.26 | 2.5 | 5.77 | 33 | fail |
| ScyllaDB 4 GiB | profiled | 10,000 | 5 | 2 | 0.72 | 6.55 | 18.87 | 10.34 | 15.5 | 8.91 | 34 | fail |
| ScyllaDB 4 GiB | no speculation | 4,500 | 4 | 2 | 0.85 | 3.60 | 6.16 | 8.35 | 9.1 | 8.26 | 36 | fail |
| ScyllaDB 4 GiB | no speculation | 7,000 | 4 | 2 | 0.92 | 4.72 | 6.95 | 15.52 | 16.0 | 7.21 | 37 | fail |
| ScyllaDB 4 GiB |  | 4,500 | 4 | 2 | 0.64 | 2.82 | 9.70 | 3.14 | 3.9 | 8.65 | 38 | fail |
| ScyllaDB 4 GiB |  | 7,000 | 4 | 2 | 0.75 | 8.00 | 15.20 | 9.63 | 13.5 | 8.39 | 40 | fail |
| ScyllaDB 4 GiB | no speculation | 4,500 | 4 | 2 | 1.03 | 4.33 | 10.22 | 14.37 | 16.9 | 7.47 | 42 | fail |
| ScyllaDB 4 GiB | no speculation | 7,000 | 4 | 2 | 0.82 | 4.33 | 14.42 | 11.07 | 17.2 | 7.21 | 45 | fail |
| ScyllaDB 4 GiB |  | 4,500 | 4 | 2 | 0.75 | 3.60 | 8.00 | 6.52 | 9.3 | 8.26 | 47 | fail |
| ScyllaDB 4 GiB |  | 7,000 | 4 | 2 | 1.00 | 4.46 | 8.26 | 15.87 | 21.0 | 7.86 | 48 | fail |
| widecore |  | 150,000 | 4 | 2 | 0.21 | 1.28 | 15.47 | 0.68 | 0.9 | 6.03 | 51 | pass |
| widecore |  | 200,000 | 4 | 2 | 0.22 | 1.08 | 5.64 | 0.43 | 1.2 | 5.64 | 52 | pass |
| widecore |  | 250,000 | 4 | 2 | 0.42 | 2.06 | 5.37 | 1.03 | 1.5 | 11.53 | 53 | fail |
| widecore |  | 300,000 | 4 | 2 | 0.79 | 14.94 | 24.64 | 7.28 | 10.7 | 16.52 | 53 | fail |
| widecore |  | 350,000 | 4 | 2 | 1.31 | 327.15 | 369.10 | 38.74 | 54.2 | 327.15 | 53 | fail |
| widecore | no GROUP BY | 200,000 | 4 | 2 | 0.29 | 0.83 | 1.34 | 0.01 | 0.0 | 3.87 | 52 | pass |
| widecore | no GROUP BY | 300,000 | 4 | 2 | 0.74 | 6.68 | 18.87 | 4.51 | 8.4 | 8.00 | 50 | fail |
| ScyllaDB 4 GiB |  | 1,200 | 4 | 2 | 0.92 | 2.62 | 4.98 | 2.22 | 3.0 | 6.16 | 46 | fail, G |
| ScyllaDB 4 GiB |  | 1,800 | 4 | 2 | 0.83 | 2.69 | 7.47 | 2.60 | 3.5 | 8.00 | 46 | fail, G |
| ScyllaDB 4 GiB |  | 2,400 | 4 | 2 | 0.79 | 2.75 | 20.97 | 2.39 | 3.2 | 5.77 | 46 | fail, G |
| ScyllaDB 4 GiB |  | 3,000 | 4 | 2 | 0.77 | 2.75 | 7.73 | 2.71 | 3.6 | 6.03 | 47 | fail |
| ScyllaDB 4 GiB |  | 9,000 | 4 | 2 | 3.47 | 939.52 | 989.86 | 55.26 | 57.9 | 14.42 | 48 | fail |
| ScyllaDB 4 GiB |  | 12,000 | 4 | 2 | 1.80 | 28.31 | 40.89 | 45.24 | 52.9 | 8.65 | 48 | fail |
| ScyllaDB 4 GiB |  | 15,000 | 4 | 2 | 13.11 | 1375.73 | 2000.37 | 68.70 | 85.1 | 11.27 | 49 | fail, 115 errors |
| ScyllaDB 4 GiB | no GROUP BY | 6,000 | 4 | 2 | 0.46 | 1.70 | 3.15 | 0.42 | 0.5 | 6.42 | 49 | pass |
| ScyllaDB 4 GiB | no GROUP BY | 9,000 | 4 | 2 | 0.56 | 2.56 | 12.06 | 2.40 | 3.0 | 7.08 | 50 | fail |
| ScyllaDB 4 GiB | no GROUP BY | 12,000 | 4 | 2 | 0.97 | 11.53 | 19.92 | 19.53 | 33.0 | 8.65 | 50 | fail |
| ScyllaDB 4 GiB | no GROUP BY | 18,000 | 4 | 2 | 9.44 | 2002.94 | 2002.94 | 75.44 | 77.0 | 16.78 | 49 | fail, 4108 errors |

### Invalid steps, with busy loops on the client CPUs

| System | Variant | Ops/s | Seconds | Budget ms | Read p50 | p99 | p99.9 | Late % | Worst second % | Write p99 | Load | Result |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| ScyllaDB 4 GiB |  | 1,500 | 4 | 2 | 14.94 | 46.14 | 62.91 | 89.34 | 90.9 | 60.82 | 43 | fail, G |
| ScyllaDB 4 GiB |  | 3,000 | 4 | 2 | 17.82 | 60.82 | 67.11 | 91.52 | 92.1 | 57.67 | 42 | fail, G |
| ScyllaDB 4 GiB |  | 4,500 | 4 | 2 | 20.45 | 65.01 | 68.60 | 93.31 | 93.8 | 65.01 | 41 | fail, G |
| ScyllaDB 4 GiB |  | 6,000 | 4 | 2 | 20.97 | 63.96 | 68.31 | 93.39 | 94.5 | 65.01 | 38 | fail, G |
| ScyllaDB 4 GiB | no GROUP BY | 7,500 | 4 | 2 | 22.02 | 66.06 | 68.50 | 93.37 | 95.0 | 66.06 | 38 | fail, G |
| widecore |  | 200,000 | 4 | 2 | 1174.40 | 3087.01 | 3102.26 | 99.80 | 100.0 | 3087.01 | 37 | fail, G |
| widecore |  | 3,000 | 4 | 2 | 12.32 | 31.98 | 33.03 | 83.25 | 84.6 | 33.03 | 37 | fail, G |

### Confirmation, first series

| System | Variant | Ops/s | Seconds | Budget ms | Read p50 | p99 | p99.9 | Late % | Worst second % | Write p99 | Load | Result |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| ScyllaDB 4 GiB |  | 3,000 | 20 | 2 | 0.52 | 1.67 | 2.69 | 0.40 | 0.8 | 45.09 | 27 | fail |
| ScyllaDB 4 GiB |  | 6,000 | 20 | 5 | 0.54 | 3.01 | 7.21 | 0.32 | 2.8 | 5.11 | 25 | pass |
| ScyllaDB 4 GiB | no GROUP BY | 6,000 | 20 | 2 | 0.36 | 1.34 | 6.55 | 0.35 | 1.9 | 7.21 | 37 | pass |
| widecore |  | 180,000 | 20 | 2 | 0.19 | 1.97 | 69.21 | 0.99 | 8.3 | 14.68 | 40 | fail |
| widecore | no GROUP BY | 180,000 | 20 | 2 | 0.17 | 0.52 | 1.01 | 0.05 | 0.7 | 7.86 | 46 | pass |
| widecore |  | 220,000 | 20 | 5 | 0.24 | 0.83 | 1.70 | 0.01 | 0.1 | 7.86 | 45 | pass |
| ScyllaDB 4 GiB |  | 3,000 | 20 | 2 | 0.52 | 1.70 | 4.33 | 0.56 | 1.1 | 4.33 | 43 | pass |
| ScyllaDB 4 GiB |  | 6,000 | 20 | 5 | 0.49 | 2.23 | 3.73 | 0.01 | 0.1 | 4.06 | 37 | pass |
| ScyllaDB 4 GiB | no GROUP BY | 6,000 | 20 | 2 | 0.40 | 1.38 | 2.16 | 0.14 | 0.4 | 3.73 | 31 | pass |
| widecore |  | 180,000 | 20 | 2 | 0.16 | 0.51 | 0.92 | 0.04 | 0.8 | 1.21 | 29 | pass |
| widecore | no GROUP BY | 180,000 | 20 | 2 | 0.25 | 0.83 | 30.41 | 0.54 | 8.2 | 35.65 | 35 | fail |
| widecore |  | 220,000 | 20 | 5 | 0.34 | 1.05 | 6.03 | 0.11 | 2.2 | 5.37 | 36 | pass |
| ScyllaDB 4 GiB |  | 3,000 | 20 | 2 | 0.67 | 2.49 | 4.33 | 2.27 | 6.3 | 6.16 | 34 | fail |
| ScyllaDB 4 GiB |  | 6,000 | 20 | 5 | 0.90 | 20.97 | 31.98 | 8.33 | 23.8 | 11.80 | 36 | fail |
| ScyllaDB 4 GiB | no GROUP BY | 6,000 | 20 | 2 | 0.39 | 2.16 | 5.24 | 1.31 | 6.4 | 6.03 | 41 | fail |
| widecore |  | 180,000 | 20 | 2 | 0.21 | 0.67 | 14.15 | 0.34 | 1.2 | 4.33 | 47 | pass |
| widecore | no GROUP BY | 180,000 | 20 | 2 | 0.33 | 6.95 | 29.36 | 2.76 | 7.3 | 11.01 | 50 | fail, G |
| widecore |  | 220,000 | 20 | 5 | 0.52 | 19.40 | 38.80 | 4.44 | 15.6 | 24.12 | 53 | fail |

### Confirmation, second series

| System | Variant | Ops/s | Seconds | Budget ms | Read p50 | p99 | p99.9 | Late % | Worst second % | Write p99 | Load | Result |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| ScyllaDB 4 GiB |  | 2,000 | 20 | 2 | 0.79 | 3.01 | 7.86 | 3.65 | 6.3 | 6.68 | 48 | fail, G |
| ScyllaDB 4 GiB |  | 4,500 | 20 | 5 | 0.72 | 3.80 | 10.48 | 0.46 | 0.8 | 7.08 | 44 | pass |
| ScyllaDB 4 GiB | no GROUP BY | 4,500 | 20 | 2 | 0.54 | 3.60 | 12.58 | 2.16 | 3.5 | 9.70 | 47 | fail, G |
| widecore |  | 150,000 | 20 | 2 | 0.23 | 1.77 | 12.06 | 0.89 | 2.3 | 7.60 | 49 | pass |
| widecore | no GROUP BY | 150,000 | 20 | 2 | 0.27 | 2.10 | 16.78 | 1.03 | 3.5 | 9.70 | 49 | fail |
| ScyllaDB 2 GiB |  | 3,000 | 20 | 5 | 1.31 | 9.70 | 22.54 | 3.90 | 15.6 | 8.65 | 42 | fail |
| ScyllaDB 4 GiB |  | 2,000 | 20 | 2 | 0.90 | 3.47 | 6.03 | 6.15 | 9.4 | 7.08 | 38 | fail, G |
| ScyllaDB 4 GiB |  | 4,500 | 20 | 5 | 0.75 | 5.37 | 14.42 | 1.16 | 3.4 | 7.86 | 43 | fail |
| ScyllaDB 4 GiB | no GROUP BY | 4,500 | 20 | 2 | 0.51 | 2.88 | 16.78 | 1.57 | 3.8 | 12.06 | 53 | fail, G |
| widecore |  | 150,000 | 20 | 2 | 0.24 | 3.67 | 18.35 | 1.50 | 2.8 | 13.63 | 61 | fail, G |
| widecore | no GROUP BY | 150,000 | 20 | 2 | 0.25 | 2.49 | 23.07 | 1.09 | 1.8 | 12.06 | 66 | fail, G |
| ScyllaDB 2 GiB |  | 3,000 | 20 | 5 | 1.15 | 7.34 | 13.63 | 2.59 | 6.3 | 11.01 | 69 | fail |
| ScyllaDB 4 GiB |  | 2,000 | 20 | 2 | 0.88 | 13.37 | 21.50 | 11.59 | 16.8 | 17.82 | 71 | fail, G |
| ScyllaDB 4 GiB |  | 4,500 | 20 | 5 | 2.56 | 1174.40 | 1577.06 | 42.59 | 100.0 | 48.23 | 73 | fail, 25 errors, G |
| ScyllaDB 4 GiB | no GROUP BY | 4,500 | 20 | 2 | 2.82 | 146.80 | 213.91 | 61.13 | 86.1 | 20.45 | 72 | discarded, G |
| widecore |  | 150,000 | 20 | 2 | 1.57 | 771.75 | 872.41 | 46.21 | 82.5 | 771.75 | 72 | discarded, G |
| widecore | no GROUP BY | 150,000 | 20 | 2 | 2013.27 | 2013.27 | 2046.82 | 79.69 | 100.0 | 2013.27 | 70 | discarded, 1590220 errors, G |
| ScyllaDB 2 GiB |  | 3,000 | 20 | 5 | 1.60 | 13.89 | 24.64 | 11.11 | 23.2 | 12.32 | 67 | discarded, G |
