# Rates of 0.1.0

The runs and profiles of 0.1.0 and the commits before it, on a 32-core AMD EPYC virtual machine with one virtio disk:
3 nodes x 2 cores, three copies, `QUORUM`, 8 client threads. [docs/internals/performance.md](../../docs/internals/performance.md) has the current figures.

## Rates

Full scale, the default build, a quiet machine. No run had a wrong answer, and no passing run an error.

```sh
scripts/build.sh
scripts/benchmark.sh bid-lookup --rate 192000 --warmup 90 --runs 3
scripts/benchmark.sh bid-lookup-cached --rate 420000
```

### `bid-lookup`

**32,000 operations/s per core** passed three consecutive runs and failed the fourth; the target is 40,000. These are all
runs of 120 s of commit `8bc393c`, in order, on one data set. The workload appends rows, so the data had grown by a quarter at the last.

| Per core | Result | Read p50 / p99 / p99.9, ms | Late reads; worst second, % | Write p99, ms | CPU per operation, us | Disk reads per lookup |
|---|---|---|---|---|---|---|
| 40,000 | **Failed**, 49,648 errors | 0.79 / 7.7 / error | 4.47; 53 | 18.4 | 21 | 0.24 |
| 36,000 | **Failed**, 55,215 errors | 0.75 / 14.9 / error | 3.61; 69 | 23.6 | 23 | 0.26 |
| 32,000 | Passed | 0.59 / 1.64 / 3.3 | 0.38; 4.1 | 5.4 | 25 | 0.27 |
| 32,000 | Passed | 0.57 / 1.54 / 2.4 | 0.22; 2.5 | 4.6 | 25 | 0.28 |
| 32,000, after a restart | Passed | 0.67 / 1.87 / 3.1 | 0.68; 3.2 | 6.0 | 25 | 0.30 |
| 32,000 | **Failed** | 0.77 / 2.29 / 4.5 | 1.94; 10 | 8.4 | 26 | 0.31 |
| 29,000 | Passed | 0.59 / 1.70 / 2.8 | 0.40; 3.4 | 5.2 | 27 | 0.32 |
| 29,000 | Passed | 0.61 / 1.74 / 3.1 | 0.46; 3.4 | 5.9 | 27 | 0.33 |

Before them, steps of 8 s passed up to 43,000, the highest tried. The first 30 s after the load and its compaction, with empty
caches, passed at 17,000.

### Other workloads

These are from `8bc393c`. Cached stock routing, cached light load and the failures marked * are from `64988f4`, on an older EPYC.

| Workload | Target per core | Per core | Runs | Read p99, ms | Write p99, ms | CPU per operation, us | Failed runs |
|---|---|---|---|---|---|---|---|
| `bid-lookup` without `GROUP BY` | | 32,000 | 15 s | 2.00 | 6.7 | 25 | |
| `bid-lookup`, stock routing | 20,000 | 23,000 | 30 s | 1.64 | 3.9 | 33 | |
| `bid-lookup`, light load | 1 ms | 2,344 | 20 s | 0.37 | 1.2 | | |
| `bid-lookup` in 256 MiB per core: about 21 times memory | 15,000 at 17 times | 15,000, **not sustained** | 45 s | 1.54 | 6.4 | 48 | The next run: 36% late. Then 14,000: 26% |
| `bid-lookup-cached` | 100,000 | 70,000 | 3 x 120 s, each after a new load | 1.54, 1.44, 1.67 | 2.8, 2.8, 3.0 | 11 | *Without a new load, the third: 14% late. Then 63,000: 9% |
| The same, 128 connections per core | 40,000 | 40,000, **in two runs of three** | 3 x 6 s | 1.67, 1.57, 2.29 | 2.9, 2.7, 3.5 | 21 | One of three at 33,000, by write p99; *33,000 twice |
| The same, stock routing | 50,000 | 50,000 | 15 s | 1.28 | 2.4 | 15 | 70,000 |
| The same, light load | 0.5 ms | 2,344 | 10 s | 0.40 | 3.7 | | |
| `ingest` | 80,000 | 80,000, **not sustained** | 2 x 50 s | | 6.4, 8.1 | 10 | The third: 94 ms, 0.8% errors. Then 72,000: 5% errors |

The cached runs failed when the appended rows had filled memory and lookups had begun to read the disk.

With 6 cores per node and 14 client threads, cached saturation was 69,800 and 86,800 per core, with 5 to 6% of requests
failing. That is 77% and 95% of the 91,200 with 2 cores (target: 85%). No rate passed: at 40,000 per core 2.6% of reads
were late, and the generator was behind its schedule. In another run, just after the load, 33% were late at 30,000 per core; the cause is not known.

Against `96ce262`, alternately, in runs of 5 s. `bid-lookup` is at a quarter of its data and memory. The disk was slower
than for the figures above, and other CPUs were compiling at times, notably during the third cached run of `96ce262`.

| Per core | `96ce262` | `1e8b1ba` |
|---|---|---|
| `bid-lookup`, saturation | 22,700, 23,400, 22,100 | 39,400, 36,700, 39,600 |
| The same without `GROUP BY` | 22,800, 23,200, 21,500 | 35,000, 42,000, 41,600 |
| `bid-lookup`, read p99 at 25,000, ms | 688, 705, 1,174 | 3.01, 2.29, 1.47 |
| `bid-lookup`, read p99 at 10,000, ms | 0.90, 13.1, 5.5 | 1.54, 2.03, 0.77 |
| Cached, saturation | 54,500, 51,100, 36,800 | 92,200, 100,600, 91,700 (with 5% more that failed) |
| Cached, read p99 at 22,000, ms | 0.64, 0.66, 3.54 | 0.85, 0.82, 1.21 |

Batching buys that capacity with latency at medium load.

## Limits and measured costs

CPU times are summed over replicas and include the kernel. They are from profiles near saturation, where
sends are [batched](../../docs/internals/runtime.md#socket-batching). The limits are estimates from the machine's costs: a send
with its receive takes 12 us, and a disk read 8 us in a deep queue.

| Operation | Sends | Bytes | Disk operations | CPU limit | CPU measured |
|---|---|---|---|---|---|
| Cached operation, 8 connections per core | 0.22 | 1.7 KB | 0.02 syncs | 3 us kernel, 1 us process | 4.7 us kernel, 6.3 us process |
| Cached operation, 128 connections per core | 1.1 | 1.7 KB | 0.04 syncs | 13 us kernel, 1 us process | 14 us kernel, 9 us process |
| A cache miss adds | 0 | 10 KB from disk, in whole pages | About 1, in one round | 8 us kernel, 2 us process | 15 us kernel, 5 to 8 us process |
| Each of the three copies of a write, under `ingest` | Under 0.1 | 520 B to disk | 1 sync for 120 writes | 0.5 us in storage | 1.1 us in storage; 11.2 us for the whole write |

What stops each workload:

- **Cached.** The busiest core saturates while the average one is 15% idle. At 75,000 per core, TCP takes 27% of
  the time, replication 12%, CQL 10%, cache reads 8%, applying writes 7%, encoding rows 6% and disk requests 5%.
  Flush and compaction add up to 25% while they run. `scripts/build.sh --profile-guided` saves up to 10%.
- **`bid-lookup`.** At 40,000 per core the cores are 85% busy, and the one disk that all three nodes share an estimated
  70%: half of that with lookups, a third with the rolling merge, and the rest with syncs. Neither has the slack for a burst.
- **128 connections.** Nearly each response needs a send of its own.
- **`ingest`.** The cores are 83% busy while the data is small. With `1e8b1ba`, on a slower machine that was also compiling,
  80,000 failed from the start (9% and 4% errors in two runs of 50 s) with saturated cores: 27% in the kernel, 14% logging and
  applying writes, 6% flushing and about 6% compacting. Compaction wrote 1.2 and then 1.7 times the flushed bytes.
- **Data 21 times memory.** A lookup takes 0.6 disk reads, and the rolling merge needs a calculated 90 MB/s for each core.

## Other schemas

Server CPU per operation at saturation, in us, with all data cached. One run of 5 s each, on a busy machine;
[benchmark.md](../../docs/internals/benchmark.md#variants) has the options.

| Standard | Text keys | Uuid keys | Overwrites | Four value columns | 10 KB partitions | 1 MB partitions | Deletes | Half unknown users | Stock routing |
|---|---|---|---|---|---|---|---|---|---|
| 10 | 10 | 12 | 10 | 10 | 13 | 87 | 11 | 9 | 13 |

## Memory

Indexes and filters take 0.4 to 0.5% of the data, so 100 GB per core needs about 500 MB for them. With the newest
runs resident, such a core needs a `memory_per_core` of at least 1.7 GB (calculated). Peak resident memory was 100% of the
budget when cached, 105% under `bid-lookup` including overload, and up to 140% in overloaded [failure scenarios](../../docs/internals/failure-scenarios.md).
