# widecore, ScyllaDB and Cassandra side by side

## Problem

A ratio against a peer needs all systems on the same cores, with the same client and the same
durability. `docs/internals/comparison.md` has the result and the settings of the second series, below. The first
series, at the end, had only ScyllaDB and cached data, on a busy machine.

## Results of the second series

widecore was at commit `6524d8a`.

![Read p99 against throughput per core](latency.svg)

Each point is one run of the standard mix; it is hollow if it missed 2 ms for reads or 10 ms for writes.
The three systems took turns on the same six cores, driven by one `widecore bench`. No answer was wrong.
Runs lasted 3 to 12 s, not the 120 s of the [method](../../docs/internals/benchmark.md), on a virtual machine whose identical
runs differ by up to a factor of two.

### Saturation

Operations/s per server core in a closed loop, and in parentheses microseconds of server CPU per
operation, summed over replicas. One run of 4 s each; the better run where there were two.

| Workload | widecore | ScyllaDB 6.2.3 | Cassandra 5.0.6 | Against the faster peer |
|---|---:|---:|---:|---:|
| `bid-lookup`, quarter scale | 31,300 (32) | 1,430 (710) | 1,210 (787) | 22 times |
| The same without `GROUP BY` | 28,500 (35) | 2,280 (443) | 1,460 (642) | 12 times |
| `bid-lookup-cached` | 79,100 (13) | 2,210 (460) | 1,190 (804) | 36 times |
| The same without `GROUP BY` | 69,300 (14) | 3,560 (290) | 1,440 (646) | 19 times |
| The same with 128 connections per core | 36,400 (28) | 1,390 (724) | 1,110 (847) | 26 times |

ScyllaDB's best runs at other times were 1,940 on `bid-lookup` and 2,530 cached, which makes the first and
third ratios 16 and 31. The runs of the second row shared the disk with another cluster's warm-up.

### Within a latency budget

Operations/s per server core, with the read p99 of three alternating runs in ms. **No run of a peer passed at
2 ms**, so they are shown at rates near a p99 of 5 ms.

| Workload | widecore | ScyllaDB 6.2.3 | Cassandra 5.0.6 |
|---|---|---|---|
| `bid-lookup`, quarter scale | 15,000: 0.90, 0.82, 1.31 | 750: 4.3, 5.2, 9.4 | 250: 3.8, 3.3, 6.0 |
| `bid-lookup-cached` | 30,000: 1.18, 1.25, 1.11 | 500: 2.6, 2.6, 2.8; 750: 3.6, 3.2, 2.7 | 100: 4.5, 6.6, 5.8 |
| The same, one step higher | 40,000: 1.34, 5.11, 1.38 | 1,000: 7.0, 7.3, 5.4 | |
| The same without `GROUP BY` | 40,000: 2.10, 1.83, 1.31 | 1,000: 3.9, 2.8, 2.3 | |
| The same with 128 connections per core | 20,000: 11.0, 0.79, 0.80 | 750: 2.3, 2.0, 2.1 | |

widecore's third `bid-lookup` run missed the write budget, with a p99 of 12 ms. In an earlier series ScyllaDB held
2 ms in two of three cached runs at 500 per core, and without `GROUP BY` at 1,000.

### With another load generator

[latte](../../docs/internals/benchmark.md#other-tools) 0.29 sends the same mix through the Rust driver, to any replica, and checks
no answer. It had no errors.

| Workload | System | Operations/s per core | Read p99, ms |
|---|---|---|---|
| `bid-lookup`, quarter scale | widecore | 7,500; 15,000 | 1.5; 7.9 |
| `bid-lookup-cached` | widecore | 20,000; 30,000 | 3.4; 3.0, 4.3, 5.6 |
| `bid-lookup-cached`, saturated | widecore; ScyllaDB | 53,600; 1,870 | |

It confirms the throughput and the ratio, but shows a higher p99 than `widecore bench`, whose client
prefers one replica for each key and hedges.

## Second series

Six clusters stayed up, and the idle ones were moved to other CPUs. The machine was reserved for these runs.

- **A quarter scale is unfair to ScyllaDB.** Of 512 MiB per core it had 140 MB left for its cache, so it got
  1 GiB, four times widecore's. That raised its saturation from 7,300-7,500 to 8,400-9,200 operations/s.
- **Leveled compaction** cut ScyllaDB's disk reads from 11 to 7 KB per operation. Its saturation stayed
  within the noise: 8,900-10,300 against 9,000-11,700.
- **`speculative_retry`** off was no better. Cached saturation was 9,100 and 12,600 without it, 11,100 and 12,100
  with it. On `bid-lookup` the p99 was 4.9 to 9.4 ms without it and 3.5 to 5.5 ms with it.
- **Polling.** ScyllaDB's median falls as its rate rises. `--poll-mode --lock-memory 1` lowered the cached p99 at
  3,000/s from 3.3 to 2.6-2.8 ms. The first series had 1.7 ms with those flags; the difference is unexplained.
- **Hints are off** because this build of ScyllaDB did not restart with them. No node failed during a run.
- **Cassandra's page cache** was not limited, and its files were read into it before its runs. Its thread pools
  and garbage collector were not tuned.
- **Mistakes.** The script confirmed widecore one step below its best, and the step below 180,000 cached was
  30,000. ScyllaDB's restart and warm-up in poll mode shared the disk with the runs marked D, and with a first
  set of latte runs on `bid-lookup` (read p99 of 117 and 156 ms at 90,000 and 120,000/s; saturation 136,000 against
  ScyllaDB's 8,400). The plot omits them. So 120,000/s on `bid-lookup` passed one step of 3 s and no confirmation.
- **Wrong guess: `nice` protects the generator from compilers.** The kernel's autogroups share the CPU between
  sessions, whatever their priority.
- **An idle widecore node was found spinning** on a stale io_uring flag, which is fixed.

Latencies are in ms, and rates are for all six cores. CPU is that of the server processes. G: the generator was
behind its schedule.

| Time | Workload | System | Variant | Ops/s | s | Read p50 | p99 | p99.9 | Worst second % | Write p99 | CPU us/op | Note |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 19:00:07 | lookup | widecore |  | 30,000 | 3 | 0.14 | 0.46 | 1.1 | 0 | 1.5 |  |  |
| 19:00:11 | lookup | widecore |  | 90,000 | 3 | 0.40 | 1.11 | 4.1 | 1 | 3.7 |  |  |
| 19:00:15 | lookup | widecore |  | 120,000 | 3 | 0.62 | 1.44 | 1.8 | 0 | 2.9 |  |  |
| 19:00:20 | lookup | widecore |  | 150,000 | 3 | 0.70 | 4.59 | 21.0 | 5 | 18.4 |  |  |
| 19:00:24 | lookup | widecore |  | 180,000 | 3 | 2.56 | 2000.00 | 2000.0 | 64 | 2000.0 |  | 12769 errors |
| 19:00:28 | lookup | ScyllaDB 6.2.3 |  | 600 | 3 | 1.47 | 4.85 | 7.6 | 26 | 3.1 |  |  |
| 19:00:33 | lookup | ScyllaDB 6.2.3 |  | 1,500 | 3 | 1.25 | 4.33 | 6.4 | 16 | 2.6 |  |  |
| 19:00:37 | lookup | ScyllaDB 6.2.3 |  | 3,000 | 3 | 1.08 | 6.82 | 10.0 | 25 | 3.4 |  |  |
| 19:00:42 | lookup | ScyllaDB 6.2.3 |  | 4,500 | 3 | 0.80 | 4.06 | 6.9 | 9 | 3.1 |  |  |
| 19:00:46 | lookup | ScyllaDB 6.2.3 |  | 6,000 | 3 | 0.95 | 7.47 | 11.3 | 31 | 5.0 |  |  |
| 19:00:52 | lookup | ScyllaDB 6.2.3 |  | 9,000 | 3 | 4.06 | 1006.63 | 1241.5 | 80 | 14.4 |  |  |
| 19:00:56 | lookup | Cassandra 5.0.6 |  | 600 | 3 | 1.74 | 3.08 | 3.7 | 37 | 3.7 |  |  |
| 19:01:01 | lookup | Cassandra 5.0.6 |  | 1,500 | 3 | 1.60 | 3.47 | 7.1 | 19 | 3.3 |  |  |
| 19:01:05 | lookup | Cassandra 5.0.6 |  | 3,000 | 3 | 1.80 | 12.58 | 23.6 | 44 | 20.4 |  |  |
| 19:01:19 | lookup | widecore |  | 90,000 | 12 | 0.29 | 0.90 | 1.2 | 0 | 2.8 |  |  |
| 19:01:32 | lookup | ScyllaDB 6.2.3 |  | 4,500 | 12 | 0.85 | 4.33 | 7.7 | 18 | 3.1 |  |  |
| 19:01:45 | lookup | Cassandra 5.0.6 |  | 1,500 | 12 | 1.74 | 3.80 | 12.3 | 46 | 4.2 |  |  |
| 19:01:59 | lookup | widecore |  | 90,000 | 12 | 0.29 | 0.82 | 1.1 | 0 | 1.9 |  |  |
| 19:02:12 | lookup | ScyllaDB 6.2.3 |  | 4,500 | 12 | 0.90 | 5.24 | 10.2 | 24 | 3.4 |  |  |
| 19:02:26 | lookup | Cassandra 5.0.6 |  | 1,500 | 12 | 1.44 | 3.34 | 11.3 | 24 | 3.3 |  |  |
| 19:02:39 | lookup | widecore |  | 90,000 | 12 | 0.40 | 1.31 | 9.4 | 2 | 12.3 |  |  |
| 19:02:53 | lookup | ScyllaDB 6.2.3 |  | 4,500 | 12 | 1.64 | 9.44 | 19.4 | 49 | 5.8 |  |  |
| 19:03:06 | lookup | Cassandra 5.0.6 |  | 1,500 | 12 | 2.36 | 6.03 | 12.8 | 76 | 5.5 |  |  |
| 19:03:12 | lookup | widecore |  | 187,883 | 4 | 1.97 | 25.69 | 39.8 | 53 | 28.3 | 32 | closed loop |
| 19:03:17 | lookup | ScyllaDB 6.2.3 |  | 8,551 | 4 | 22.02 | 98.57 | 146.8 | 94 | 11.3 | 710 | closed loop |
| 19:03:23 | lookup | Cassandra 5.0.6 |  | 7,234 | 4 | 23.07 | 66.06 | 119.5 | 100 | 94.4 | 787 | closed loop |
| 19:03:28 | cached | widecore |  | 30,000 | 3 | 0.13 | 0.57 | 1.3 | 0 | 3.5 |  |  |
| 19:03:32 | cached | widecore |  | 180,000 | 3 | 0.57 | 1.15 | 2.2 | 0 | 3.5 |  |  |
| 19:03:36 | cached | widecore |  | 300,000 | 3 | 0.82 | 4.33 | 14.4 | 3 | 7.1 |  |  |
| 19:03:41 | cached | widecore |  | 360,000 | 3 | 0.92 | 7.08 | 20.4 | 7 | 9.7 |  |  |
| 19:03:45 | cached | ScyllaDB 6.2.3 |  | 1,500 | 3 | 1.25 | 3.08 | 10.5 | 10 | 3.3 |  |  |
| 19:03:49 | cached | ScyllaDB 6.2.3 |  | 3,000 | 3 | 0.97 | 3.34 | 5.5 | 7 | 4.1 |  | G |
| 19:03:54 | cached | ScyllaDB 6.2.3 |  | 4,500 | 3 | 0.77 | 3.54 | 8.0 | 7 | 4.5 |  |  |
| 19:03:58 | cached | ScyllaDB 6.2.3 |  | 6,000 | 3 | 0.82 | 8.26 | 14.9 | 14 | 7.2 |  |  |
| 19:04:02 | cached | ScyllaDB 6.2.3 |  | 9,000 | 3 | 0.82 | 30.41 | 51.4 | 19 | 7.3 |  |  |
| 19:04:07 | cached | Cassandra 5.0.6 |  | 600 | 3 | 2.69 | 11.27 | 19.7 | 90 | 11.0 |  |  |
| 19:04:11 | cached | Cassandra 5.0.6 |  | 1,500 | 3 | 2.62 | 8.91 | 12.8 | 86 | 8.7 |  |  |
| 19:04:23 | cached | widecore |  | 30,000 | 10 | 0.14 | 0.64 | 1.5 | 0 | 3.5 |  |  |
| 19:04:34 | cached | ScyllaDB 6.2.3 |  | 4,500 | 10 | 0.83 | 3.60 | 10.5 | 8 | 3.3 |  |  |
| 19:04:45 | cached | Cassandra 5.0.6 |  | 600 | 10 | 2.42 | 4.46 | 6.6 | 86 | 4.6 |  |  |
| 19:04:57 | cached | widecore |  | 30,000 | 10 | 0.12 | 0.41 | 1.1 | 0 | 2.9 |  |  |
| 19:05:08 | cached | ScyllaDB 6.2.3 |  | 4,500 | 10 | 0.75 | 3.21 | 10.2 | 7 | 3.3 |  |  |
| 19:05:20 | cached | Cassandra 5.0.6 |  | 600 | 10 | 2.42 | 6.55 | 10.5 | 84 | 7.5 |  |  |
| 19:05:31 | cached | widecore |  | 30,000 | 10 | 0.11 | 0.35 | 0.6 | 0 | 1.3 |  |  |
| 19:05:42 | cached | ScyllaDB 6.2.3 |  | 4,500 | 10 | 0.66 | 2.69 | 10.0 | 5 | 2.9 |  |  |
| 19:05:54 | cached | Cassandra 5.0.6 |  | 600 | 10 | 2.23 | 5.77 | 15.5 | 79 | 4.8 |  |  |
| 19:05:59 | cached | widecore |  | 474,798 | 4 | 1.47 | 9.44 | 15.5 | 34 | 10.5 | 13 | closed loop |
| 19:06:05 | cached | ScyllaDB 6.2.3 |  | 13,288 | 4 | 8.13 | 36.70 | 52.4 | 82 | 8.0 | 460 | closed loop |
| 19:06:10 | cached | Cassandra 5.0.6 |  | 7,169 | 4 | 22.54 | 73.40 | 98.6 | 100 | 92.3 | 804 | closed loop |
| 19:06:14 | cached | widecore | 128 connections | 120,000 | 3 | 0.36 | 1.05 | 2.9 | 1 | 2.0 |  |  |
| 19:06:19 | cached | widecore | 128 connections | 180,000 | 3 | 0.50 | 2.49 | 3.8 | 2 | 3.4 |  |  |
| 19:06:23 | cached | widecore | 128 connections | 240,000 | 3 | 2.36 | 2000.00 | 2000.0 | 69 | 2000.0 |  | 94616 errors |
| 19:06:28 | cached | ScyllaDB 6.2.3 | 128 connections | 3,000 | 3 | 0.85 | 3.01 | 7.1 | 6 | 3.1 |  |  |
| 19:06:32 | cached | ScyllaDB 6.2.3 | 128 connections | 4,500 | 3 | 0.70 | 3.21 | 9.7 | 5 | 3.0 |  |  |
| 19:06:36 | cached | ScyllaDB 6.2.3 | 128 connections | 6,000 | 3 | 1.03 | 9.70 | 14.2 | 19 | 11.0 |  |  |
| 19:06:43 | cached | ScyllaDB 6.2.3 | 128 connections | 9,000 | 3 | 9.70 | 1811.94 | 2000.2 | 66 | 88.1 |  | 31 errors |
| 19:06:49 | cached | widecore | 128 connections | 120,000 | 5 | 0.38 | 11.01 | 22.5 | 17 | 18.9 |  |  |
| 19:06:55 | cached | ScyllaDB 6.2.3 | 128 connections | 4,500 | 5 | 0.57 | 2.29 | 3.7 | 2 | 2.4 |  |  |
| 19:07:02 | cached | widecore | 128 connections | 120,000 | 5 | 0.37 | 0.79 | 1.2 | 0 | 1.9 |  |  |
| 19:07:08 | cached | ScyllaDB 6.2.3 | 128 connections | 4,500 | 5 | 0.61 | 2.00 | 2.9 | 2 | 43.0 |  |  |
| 19:07:15 | cached | widecore | 128 connections | 120,000 | 5 | 0.35 | 0.80 | 1.2 | 0 | 1.8 |  |  |
| 19:07:21 | cached | ScyllaDB 6.2.3 | 128 connections | 4,500 | 5 | 0.64 | 2.06 | 3.3 | 2 | 2.3 |  |  |
| 19:07:26 | cached | widecore | 128 connections | 218,202 | 4 | 3.01 | 19.92 | 27.8 | 66 | 28.3 | 28 | closed loop |
| 19:07:32 | cached | ScyllaDB 6.2.3 | 128 connections | 8,364 | 4 | 2.88 | 77.59 | 81.8 | 61 | 8.7 | 724 | closed loop |
| 19:07:37 | cached | Cassandra 5.0.6 | 128 connections | 6,660 | 4 | 25.16 | 79.69 | 100.7 | 100 | 86.0 | 847 | closed loop |
| 19:07:48 | lookup | widecore |  | 120,000 | 8 | 0.69 | 2000.00 | 2000.0 | 51 | 2000.0 |  | 29924 errors, D |
| 19:07:57 | lookup | ScyllaDB 6.2.3 |  | 3,000 | 8 | 1.44 | 8.65 | 14.9 | 34 | 8.9 |  | G, D |
| 19:08:07 | lookup | widecore |  | 120,000 | 8 | 0.98 | 42.99 | 65.0 | 42 | 26.7 |  | D |
| 19:08:16 | lookup | ScyllaDB 6.2.3 |  | 3,000 | 8 | 1.44 | 8.91 | 14.9 | 48 | 8.3 |  | G, D |
| 19:08:25 | lookup | widecore |  | 120,000 | 8 | 0.75 | 28.31 | 55.6 | 25 | 25.2 |  | D |
| 19:08:35 | lookup | ScyllaDB 6.2.3 |  | 3,000 | 8 | 1.25 | 7.73 | 21.0 | 29 | 8.1 |  | D |
| 19:08:41 | lookup | widecore | no GROUP BY | 120,000 | 5 | 0.61 | 16.52 | 32.0 | 11 | 20.4 |  | D |
| 19:08:48 | lookup | ScyllaDB 6.2.3 | no GROUP BY | 4,500 | 5 | 0.79 | 4.98 | 8.4 | 8 | 6.8 |  | D |
| 19:08:54 | lookup | widecore | no GROUP BY | 120,000 | 5 | 0.59 | 18.35 | 57.7 | 18 | 21.0 |  | D |
| 19:09:00 | lookup | ScyllaDB 6.2.3 | no GROUP BY | 4,500 | 5 | 0.77 | 5.11 | 8.3 | 9 | 6.6 |  | D |
| 19:09:07 | lookup | widecore | no GROUP BY | 120,000 | 5 | 0.54 | 8.65 | 18.9 | 5 | 18.4 |  | D |
| 19:09:13 | lookup | ScyllaDB 6.2.3 | no GROUP BY | 4,500 | 5 | 0.74 | 5.24 | 9.2 | 13 | 6.9 |  | D |
| 19:09:19 | lookup | widecore | no GROUP BY | 170,878 | 4 | 1.74 | 25.69 | 36.7 | 48 | 24.6 | 35 | closed loop, D |
| 19:09:24 | lookup | ScyllaDB 6.2.3 | no GROUP BY | 13,683 | 4 | 13.11 | 57.67 | 102.8 | 92 | 11.5 | 443 | closed loop, D |
| 19:09:30 | lookup | Cassandra 5.0.6 | no GROUP BY | 8,768 | 4 | 19.40 | 52.43 | 73.4 | 100 | 69.2 | 642 | closed loop, D |
| 19:10:15 | cached | widecore |  | 180,000 | 5 | 0.62 | 1.18 | 2.0 | 0 | 3.5 |  |  |
| 19:10:21 | cached | ScyllaDB 6.2.3, poll mode |  | 3,000 | 5 | 0.67 | 2.56 | 6.7 | 3 | 3.3 |  |  |
| 19:10:27 | cached | widecore | no GROUP BY | 240,000 | 5 | 0.75 | 2.10 | 9.2 | 4 | 5.9 |  |  |
| 19:10:34 | cached | ScyllaDB 6.2.3, poll mode | no GROUP BY | 6,000 | 5 | 0.44 | 3.93 | 10.0 | 5 | 4.0 |  |  |
| 19:10:40 | cached | widecore |  | 180,000 | 5 | 0.66 | 1.25 | 1.7 | 0 | 3.1 |  |  |
| 19:10:46 | cached | ScyllaDB 6.2.3, poll mode |  | 3,000 | 5 | 0.74 | 2.56 | 8.3 | 3 | 3.0 |  |  |
| 19:10:53 | cached | widecore | no GROUP BY | 240,000 | 5 | 0.80 | 1.83 | 5.8 | 1 | 4.8 |  |  |
| 19:10:59 | cached | ScyllaDB 6.2.3, poll mode | no GROUP BY | 6,000 | 5 | 0.47 | 2.82 | 10.2 | 3 | 3.6 |  |  |
| 19:11:05 | cached | widecore |  | 180,000 | 5 | 0.62 | 1.11 | 1.5 | 0 | 2.7 |  |  |
| 19:11:12 | cached | ScyllaDB 6.2.3, poll mode |  | 3,000 | 5 | 0.70 | 2.82 | 6.6 | 3 | 2.9 |  |  |
| 19:11:18 | cached | widecore | no GROUP BY | 240,000 | 5 | 0.70 | 1.31 | 1.8 | 0 | 2.2 |  |  |
| 19:11:24 | cached | ScyllaDB 6.2.3, poll mode | no GROUP BY | 6,000 | 5 | 0.47 | 2.29 | 8.4 | 3 | 2.5 |  |  |
| 19:11:30 | cached | widecore | no GROUP BY | 415,642 | 4 | 1.47 | 10.75 | 18.4 | 36 | 12.3 | 14 | closed loop |
| 19:11:35 | cached | ScyllaDB 6.2.3, poll mode | no GROUP BY | 21,372 | 4 | 2.62 | 25.69 | 35.7 | 64 | 9.7 | 290 | closed loop |
| 19:11:41 | cached | ScyllaDB 6.2.3, poll mode |  | 10,330 | 4 | 4.33 | 63.96 | 77.6 | 78 | 9.2 | 602 | closed loop |
| 19:11:46 | cached | Cassandra 5.0.6 | no GROUP BY | 8,650 | 4 | 19.92 | 53.48 | 81.8 | 100 | 71.3 | 646 | closed loop |
| 19:11:53 | cached | widecore |  | 240,000 | 5 | 0.74 | 1.34 | 1.6 | 0 | 1.9 |  |  |
| 19:11:59 | cached | ScyllaDB 6.2.3, poll mode |  | 6,000 | 5 | 0.75 | 6.95 | 13.4 | 13 | 5.2 |  |  |
| 19:12:05 | cached | widecore |  | 240,000 | 5 | 0.79 | 5.11 | 22.0 | 5 | 7.7 |  |  |
| 19:12:12 | cached | ScyllaDB 6.2.3, poll mode |  | 6,000 | 5 | 0.69 | 7.34 | 14.7 | 13 | 6.0 |  |  |
| 19:12:18 | cached | widecore |  | 240,000 | 5 | 0.75 | 1.38 | 1.7 | 0 | 2.4 |  |  |
| 19:12:24 | cached | ScyllaDB 6.2.3, poll mode |  | 6,000 | 5 | 0.62 | 5.37 | 11.3 | 7 | 4.5 |  |  |

### ScyllaDB's tuning runs

On a busy machine. STCS and LCS are size-tiered and leveled compaction; then come memory per core, longer idle
polling and `speculative_retry`.

| Time | Workload | System | Variant | Ops/s | s | Read p50 | p99 | p99.9 | Worst second % | Write p99 | CPU us/op | Note |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 17:58:15 | lookup | STCS 512M |  | 7,483 | 8 | 3.54 | 51.38 | 61.9 | 85 | 10.2 | 751 | closed loop |
| 17:58:22 | lookup | STCS 512M |  | 7,275 | 6 | 11.27 | 167.77 | 239.1 | 81 | 47.2 | 797 | closed loop |
| 17:58:32 | lookup | STCS 512M |  | 1,500 | 8 | 1.38 | 7.08 | 10.5 | 33 | 5.6 |  |  |
| 17:58:41 | lookup | STCS 512M |  | 3,000 | 8 | 1.31 | 7.34 | 12.3 | 33 | 7.9 |  | G |
| 18:00:16 | lookup | STCS 1G |  | 8,420 | 8 | 5.24 | 35.65 | 45.1 | 83 | 16.5 | 692 | closed loop |
| 18:00:24 | lookup | STCS 1G |  | 9,206 | 6 | 10.75 | 155.19 | 180.4 | 90 | 14.4 | 627 | closed loop |
| 18:00:33 | lookup | STCS 1G |  | 1,500 | 8 | 1.05 | 4.98 | 8.1 | 19 | 3.5 |  |  |
| 18:00:42 | lookup | STCS 1G |  | 3,000 | 8 | 1.08 | 11.27 | 15.7 | 27 | 8.7 |  |  |
| 18:02:52 | lookup | STCS 1G poll spec NONE |  | 8,994 | 8 | 13.37 | 142.61 | 197.1 | 96 | 14.7 | 668 | closed loop |
| 18:03:02 | lookup | STCS 1G poll spec NONE |  | 1,500 | 8 | 1.18 | 9.44 | 13.6 | 26 | 8.7 |  |  |
| 18:03:11 | lookup | STCS 1G poll spec NONE |  | 3,000 | 8 | 0.83 | 7.34 | 12.6 | 15 | 3.6 |  |  |
| 18:03:23 | lookup | STCS 1G poll spec 99PERCENTILE |  | 11,652 | 8 | 11.27 | 71.30 | 119.5 | 92 | 7.7 | 519 | closed loop |
| 18:03:33 | lookup | STCS 1G poll spec 99PERCENTILE |  | 1,500 | 8 | 0.83 | 4.46 | 6.4 | 14 | 3.6 |  |  |
| 18:03:42 | lookup | STCS 1G poll spec 99PERCENTILE |  | 3,000 | 8 | 0.79 | 4.46 | 7.3 | 12 | 3.9 |  |  |
| 18:07:46 | lookup | LCS 1G poll spec NONE |  | 10,273 | 8 | 11.01 | 92.27 | 155.2 | 94 | 13.4 | 587 | closed loop |
| 18:07:56 | lookup | LCS 1G poll spec NONE |  | 1,500 | 8 | 0.79 | 6.42 | 12.3 | 37 | 8.1 |  |  |
| 18:08:05 | lookup | LCS 1G poll spec NONE |  | 3,000 | 8 | 0.72 | 4.85 | 19.4 | 12 | 7.6 |  |  |
| 18:08:17 | lookup | LCS 1G poll spec 99PERCENTILE |  | 8,912 | 8 | 3.41 | 138.41 | 155.2 | 75 | 12.3 | 679 | closed loop |
| 18:08:27 | lookup | LCS 1G poll spec 99PERCENTILE |  | 1,500 | 8 | 0.80 | 3.47 | 5.2 | 8 | 4.5 |  |  |
| 18:08:36 | lookup | LCS 1G poll spec 99PERCENTILE |  | 3,000 | 8 | 0.97 | 5.50 | 8.1 | 21 | 4.7 |  |  |

## Schema variants on widecore

One closed-loop run of 5 s each, on a busy machine: cached with 1 GiB per core, and with 64 MiB, a third of the
data. Runs after 18:30 have a build that caches only the group heads of a large partition. That took the worst gap,
1 MB partitions that miss the cache, from 577 to 54 us. A run with many errors understates the cost, since
rejected requests were counted as operations.

| Time | Variant | Options | Ops/s | Busy us/op | Disk bytes/op | Errors |
|---|---|---|---|---|---|---|
| 17:50:19 | standard cached | `--users 100000` | 563,210 | 10.0 | 36 | 0 |
| 17:50:26 | standard cached | `--users 100000 --no-group-by` | 642,788 | 8.7 | 57 | 0 |
| 17:50:32 | standard cached | `--users 100000 --stock-routing` | 424,331 | 12.5 | 267 | 11 |
| 17:50:39 | standard cached | `--users 100000 --connections 16` | 302,119 | 19.5 | 38 | 0 |
| 17:50:45 | standard cached | `--users 100000 --unknown-user-fraction 0.5` | 564,797 | 9.3 | 91 | 0 |
| 17:50:51 | standard cached | `--users 100000` | 564,094 | 9.5 | 39 | 0 |
| 17:51:10 | standard 64M | `--users 100000` | 110,461 | 47.0 | 7,446 | 0 |
| 17:51:16 | standard 64M | `--users 100000 --no-group-by` | 116,794 | 46.1 | 6,515 | 0 |
| 17:51:28 | standard 64M | `--users 100000 --stock-routing` | 94,685 | 57.2 | 8,852 | 0 |
| 17:51:34 | standard 64M | `--users 100000 --connections 16` | 102,278 | 54.1 | 8,013 | 0 |
| 17:51:40 | standard 64M | `--users 100000 --unknown-user-fraction 0.5` | 141,865 | 37.0 | 5,513 | 0 |
| 17:51:52 | standard 64M | `--users 100000` | 101,233 | 52.5 | 8,105 | 0 |
| 17:52:21 | text cached | `--users 100000 --key-type text` | 523,403 | 10.2 | 45 | 0 |
| 17:53:24 | uuid cached | `--users 100000 --key-type uuid` | 443,810 | 11.6 | 32 | 0 |
| 17:54:33 | uuid 64M | `--users 100000 --key-type uuid` | 148,467 | 31.2 | 4,373 | 0 |
| 17:59:43 | overwrite cached | `--users 250000 --overwrite` | 536,287 | 9.9 | 116 | 0 |
| 18:02:05 | overwrite 64M | `--users 250000 --overwrite` | 237,261 | 20.3 | 2,571 | 0 |
| 18:03:49 | columns cached | `--users 100000 --value-columns 4 --min-value-bytes 4 --max-value-bytes 32` | 539,085 | 10.3 | 47 | 0 |
| 18:05:43 | columns 64M | `--users 100000 --value-columns 4 --min-value-bytes 4 --max-value-bytes 32` | 126,946 | 42.0 | 4,915 | 0 |
| 18:06:27 | 10KB cached | `--users 40000 --features 40` | 416,750 | 12.9 | 35 | 0 |
| 18:07:34 | 10KB 64M | `--users 40000 --features 40` | 143,797 | 38.2 | 7,048 | 2 |
| 18:08:44 | 1MB cached | `--users 400 --features 100 --versions 200` | 59,856 | 87.2 | 236 | 0 |
| 18:09:03 | 1MB 64M | `--users 400 --features 100 --versions 200` | 9,857 | 577.4 | 174,155 | 0 |
| 18:10:23 | deletes cached | `--users 100000 --deleted-fraction 0.2` | 490,220 | 11.3 | 23 | 0 |
| 18:11:08 | deletes 64M | `--users 100000 --deleted-fraction 0.2` | 163,374 | 33.2 | 3,862 | 0 |
| 18:12:41 | ttl cached | `--users 100000 --expiring-fraction 0.2 --ttl 2` | 492,179 | 11.3 | 22 | 0 |
| 18:34:28 | 1MB cached | `--users 400 --features 100 --versions 200` | 90,220 | 25.2 | 307 | 569267 |
| 18:34:49 | 1MB 64M | `--users 400 --features 100 --versions 200` | 94,377 | 53.8 | 3,356 | 0 |
| 18:36:15 | ttl cached | `--users 100000 --expiring-fraction 0.2 --ttl 2` | 450,234 | 11.9 | 72 | 0 |
| 18:37:39 | ttl 64M | `--users 100000 --expiring-fraction 0.2 --ttl 2` | 105,220 | 44.5 | 4,475 | 0 |
| 18:39:01 | text cached | `--users 100000 --key-type text` | 358,306 | 14.8 | 126 | 0 |
| 18:39:21 | text 64M | `--users 100000 --key-type text` | 120,618 | 43.6 | 4,066 | 0 |
| 18:39:55 | deletes cached | `--users 100000 --deleted-fraction 0.2` | 449,692 | 12.3 | 79 | 2552 |

## First series

### Result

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

### Settings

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

### What was tried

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

### Caveats

- The runs last 20 s, not 120 s, and the search steps are coarse.
- ScyllaDB's vendor builds use XFS, a calibrated disk and their own toolchain. Later releases are
  probably faster.
- Runs append rows. widecore ran at higher rates, so its partitions grew much more than ScyllaDB's.
- widecore reported a compaction backlog of about 940 MB throughout. It rose to at most 1,277 MB
  and fell back.

### All runs

In time order; warm-ups and the short runs that followed each load are omitted. Latencies are in ms.
Load is the one-minute load average at the end of the run. G: the generator was behind its schedule.

#### Search steps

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

#### Invalid steps, with busy loops on the client CPUs

| System | Variant | Ops/s | Seconds | Budget ms | Read p50 | p99 | p99.9 | Late % | Worst second % | Write p99 | Load | Result |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| ScyllaDB 4 GiB |  | 1,500 | 4 | 2 | 14.94 | 46.14 | 62.91 | 89.34 | 90.9 | 60.82 | 43 | fail, G |
| ScyllaDB 4 GiB |  | 3,000 | 4 | 2 | 17.82 | 60.82 | 67.11 | 91.52 | 92.1 | 57.67 | 42 | fail, G |
| ScyllaDB 4 GiB |  | 4,500 | 4 | 2 | 20.45 | 65.01 | 68.60 | 93.31 | 93.8 | 65.01 | 41 | fail, G |
| ScyllaDB 4 GiB |  | 6,000 | 4 | 2 | 20.97 | 63.96 | 68.31 | 93.39 | 94.5 | 65.01 | 38 | fail, G |
| ScyllaDB 4 GiB | no GROUP BY | 7,500 | 4 | 2 | 22.02 | 66.06 | 68.50 | 93.37 | 95.0 | 66.06 | 38 | fail, G |
| widecore |  | 200,000 | 4 | 2 | 1174.40 | 3087.01 | 3102.26 | 99.80 | 100.0 | 3087.01 | 37 | fail, G |
| widecore |  | 3,000 | 4 | 2 | 12.32 | 31.98 | 33.03 | 83.25 | 84.6 | 33.03 | 37 | fail, G |

#### Confirmation, first series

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

#### Confirmation, second series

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
