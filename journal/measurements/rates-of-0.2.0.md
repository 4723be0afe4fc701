# Rates of 0.2.0 and 0.3.0

[docs/internals/performance.md](../../docs/internals/performance.md) has the machine, the shapes and the current figures. Rates are operations/s
per server core. The fleet shape had 10 client threads. Saturation was measured with this command:

```sh
WIDECORE_MEMORY_PER_CORE=256M scripts/benchmark.sh bid-lookup --users 550000 --concurrency 2048 --warmup 10 --duration 8
```

## Rates

These are all measured runs of commit `bd97e8c`, in order. The `bid-lookup` runs of a shape share one data set. Each cached run of 120 s had a new cluster.

| Workload | Rate | Seconds | Result | Read p50 / p99 / p99.9, ms | Late reads; worst second, % | Write p99, ms | CPU per operation, us | Disk reads per lookup |
|---|---|---|---|---|---|---|---|---|
| Fleet `bid-lookup`, cold cache after the load | 12,000 | 20 | **Failed**, 2.5% errors | 0.42 / error / error | 28; 76 | error | 56 | 0.41 |
| Fleet `bid-lookup` | 16,000 | 8 | Passed | 0.34 / 0.83 / 1.5 | 0.05; 0.3 | 4.9 | 42 | 0.25 |
| | 20,000 | 120 | Passed | 0.42 / 1.11 / 2.2 | 0.12; 2.5 | 6.0 | 37 | 0.23 |
| | 20,000 | 120 | Passed | 0.46 / 1.34 / 3.2 | 0.28; 3.4 | 7.6 | 38 | 0.25 |
| | 20,000 | 120 | **Failed**, 0.9% errors | 0.56 / 604 / error | 14; 77 | 96 | 40 | 0.31 |
| | 24,000 | 45 | **Failed**, 6.0% errors | 24 / error / error | 68; 95 | error | 38 | 0.34 |
| Then one node killed; per surviving core | 16,000 | 60 | Passed | 0.27 / 0.87 / 2.8 | 0.16; 2.6 | 5.4 | | |
| Fleet `bid-lookup-cached` | 30,000 | 120 | Passed | 0.41 / 1.21 / 2.2 | 0.13; 3.9 | 5.1 | 24 | 0.00 |
| | 30,000 | 120 | Passed | 0.35 / 0.98 / 1.6 | 0.04; 0.8 | 4.9 | 22 | 0.00 |
| | 30,000 | 120 | Passed | 0.32 / 0.83 / 1.4 | 0.02; 0.3 | 4.7 | 21 | 0.00 |
| | 35,000 | 8 | Passed | 0.41 / 1.18 / 1.7 | 0.04; 0.1 | 4.9 | 20 | 0.00 |
| The same with `--stock-routing` | 25,000 | 8 | Passed | 0.34 / 1.03 / 1.9 | 0.08; 0.5 | 5.0 | 26 | 0.02 |
| | 30,000 | 8 | Passed | 0.39 / 0.97 / 1.6 | 0.04; 0.1 | 4.6 | 23 | 0.02 |
| Standard `bid-lookup`, cold cache after the load | 21,000 | 15 | **Failed** | 0.52 / 2.88 / 6.7 | 2.3; 10 | 10.0 | 35 | 0.37 |
| Standard `bid-lookup` | 36,000 | 120 | **Failed** | 0.77 / 3.01 / 8.0 | 2.6; 15 | 10.5 | 23 | 0.22 |
| | 36,000 | 120 | Passed | 0.48 / 1.15 / 2.0 | 0.10; 7.9 | 4.7 | 21 | 0.24 |
| | 36,000 | 120 | Passed | 0.52 / 1.18 / 1.8 | 0.08; 1.3 | 5.0 | 21 | 0.26 |
| Standard `bid-lookup-cached` | 85,000 | 30 | **Failed** | 0.77 / 2.03 / 7.0 | 1.02; 5.0 | 5.6 | 9.1 | 0.01 |
| | 100,000 | 30 | **Failed**, 0.6% errors | 0.97 / 24 / error | 9.2; 53 | 29 | 8.2 | 0.01 |

- **No rate of fleet `bid-lookup` is confirmed by three runs.** The shared disk limits it. Early in the third run, disk reads rose from
  51,000 to 73,000/s and log syncs from 1.3 to 3.4 ms. The rolling merge wrote ten times as much in that run as in the second. The cluster
  recovered at the same rate, and shed nothing in that run's last 40 s. Its compaction backlog grew from 4.2 to 5.1 GB over the three runs.
- **Nor is a rate of standard `bid-lookup`.** The virtual CPUs waited 35 s in total for the host during that series, against 4.4 s in the fleet's and at most
  0.5 s in the others. That may explain its two failures, but the waits were not recorded by run.
- **After the load**, which takes 200 s including the wait for compaction, the fleet misses the budget until its caches are warm.
- **Short runs do not establish a sustained rate**, since they end before compaction has to keep up.
- **Peak resident memory** was 104% of the budget in the fleet shape, 102% when cached, and 101% in the standard shape.

### Other workloads

These are on the standard shape, and of the earlier commit `10cd6e2`, whose compiler profile was outdated. [merge-pacing.md](../design/merge-pacing.md#on-a-quiet-machine) has the commands.

| Workload | Rate | Seconds | Result |
|---|---|---|---|
| `bid-lookup` | 42,000 | 3 x 120 | Passed twice: read p99 1.3 and 2.0 ms, with 0.1% errors in the second. The third **failed** with 10% late reads |
| `bid-lookup`, data 17 times the memory | 20,000 | 120 | Passed: read p99 1.0 ms |
| `bid-lookup-steady` at quarter scale | 34,000 | 2 x 80 | Passed with a read p99 of 1.6 ms, then **failed** with 1.9% late reads |
| `ingest`, up to 38 GB | 50,000 | 70 | Passed. 60,000 to 80,000 **failed**, with up to 0.8% of the writes rejected |
| Lookups with a cold cache, after the load's compaction | 21,000 | 20 | Passed: 0.05% late reads |
| Lookups at quarter scale, without waiting for the load's compaction | 21,000 | 30 | **Failed**: most reads were late for 10 s |

On separate virtual machines, 40 nodes serve 46% to 62% of the rate per core of six: see [scale](../../docs/internals/scale.md#forty-nodes-against-six).

## Comparison of 0.3.0 with 0.2.0

The rates above are of 0.2.0, and have not been measured again. This is the saturation of builds of 0.3.0 under the command at the top of this page, in six series of
alternating runs on new clusters. The compiler profile is still that of 0.2.0, so it omits the functions that have changed.

| Commit | Its saturation | That of 0.2.0 (`eded327`) | Ratio of the medians |
|---|---|---|---|
| `732dd3f` | 53,000, 66,600, 51,600 | 54,500, 66,500, 53,000 | 0.97 |
| `92145ef` | 64,300, 60,500, 56,800 | 62,300, 67,100, 69,100 | 0.90 |
| `33eb1ed` | 60,200, 46,400, 56,000 | 71,400, 61,500, 52,100 | 0.91 |
| `e826053` | 53,500, 56,400, 45,900 | 55,300, 55,800, 49,600 | 0.97 |
| `0e0dcf9` | 72,300, 65,600, 55,100 | 53,600, 64,000, 51,900 | 1.22 |
| `f1f9ac0` | 55,000, 55,800, 47,700 | 67,900, 55,800, 45,100 | 0.99 |

The ranges overlap in every series, so these runs resolve no difference between the versions.

## Comparison of 0.2.0 with 0.1.0

Standard `bid-lookup` at a quarter of the data and memory, in alternating runs of 8 s on new clusters. Each version was driven by its own
`widecore bench`, because the preferred replica of a key differs. 0.1.0 has no compiler profile by default, and `6cdced7` was built with a new one.

| | 0.1.0 (`83755f4`) | `6cdced7` |
|---|---|---|
| Saturation | 55,000, 50,500, 51,200 | 68,800, 63,100, 51,600 |
| CPU per operation, us | 16.7, 17.8, 18.2 | 13.6, 14.5, 17.7 |

## Limits and measured costs

The limits are estimates from the machine's costs: a send with its receive takes 12 us, and a disk read 8 us in a deep queue.
Each adds 1 us for the process. Measured CPU time is summed over replicas, and includes the kernel, flushes and compaction.

| Workload | Sends per operation | CPU limit, us | CPU measured, us |
|---|---|---|---|
| Standard cached at 85,000 | 0.27 | 4.5 | 9 |
| Standard `bid-lookup` at 36,000 | 0.6 to 0.7 | 9 to 11 | 21 to 23 |
| Fleet cached at 30,000 | 1.4 | 18 | 21 to 24 |
| Fleet `bid-lookup` at 20,000 | 1.5 | 21 to 22 | 37 to 40 |

With many connections nearly each response needs a send of its own, so [batching](../../docs/internals/runtime.md#socket-batching) saves less.
Alone, the disk serves 129,000 reads/s of 8 KiB with 48 in flight, and 93,000 with 384. Beside log syncs and compaction, the fleet saturated it at 73,000 to 80,000.

Indexes and filters take 0.4 to 0.5% of the data, so 100 GB per core needs a `memory_per_core` of at least 1.7 GB (calculated).
