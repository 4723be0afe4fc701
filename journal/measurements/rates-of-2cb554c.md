# Rates of `2cb554c`

These runs precede the [relative replica scores](../design/replica-score.md), the [adaptive read depth](../design/disk-scheduler.md#the-depth-of-foreground-reads) and
[merge pacing](../design/merge-pacing.md). [docs/internals/performance.md](../../docs/internals/performance.md) has the machine, the shapes and the current figures. Rates are operations/s per core.

## `bid-lookup`

**No rate is confirmed by three runs of 120 s on this version.** These are all runs at full scale, in order, on one data set per shape.

| Shape | Rate | Seconds | Result | Read p50 / p99 / p99.9, ms | Late reads; worst second, % | Write p99, ms | CPU per operation, us | Sends per operation | Disk reads per lookup | Bytes written per byte |
|---|---|---|---|---|---|---|---|---|---|---|
| Fleet, after the load | 12,000 | 15 | **Failed**, 2,854 errors | 0.83 / 128 / error | 39; 99 | 90 | 67 | 1.71 | 0.47 | 41 |
| Fleet, warm-up | 20,000 | 10 | **Failed** | 0.66 / 26 / 60 | 16; 51 | 39 | 42 | 1.42 | 0.29 | 7.6 |
| Fleet | 24,000 | 120 | **Failed** | 0.61 / 4.7 / 57 | 2.75; 48 | 17 | 35 | 1.37 | 0.25 | 6.4 |
| Fleet | 24,000 | 120 | **Failed**, 33% errors | 45 / error / error | 86; 100 | error | 61 | 1.22 | 0.33 | 4.1 |
| Fleet | 24,000 | 120 | **Failed**, 43% errors | 239 / error / error | 99.7; 100 | error | 74 | 1.27 | 0.36 | 5.1 |
| Fleet, then one node killed | 16,400 | 15 | **Failed**, 26% errors | 99 / error / error | 98; 99.7 | error | | | | |
| The same | 16,400 | 15 | **Failed**, 19% errors | 73 / error / error | 99; 99.6 | error | | | | |
| Standard, after the load | 20,000 | 20 | Passed | 0.35 / 1.15 / 2.4 | 0.15; 1.1 | 5.4 | 34 | 1.24 | 0.37 | 21 |
| Standard | 42,000 | 10 | Passed | 0.74 / 1.67 / 2.5 | 0.30; 0.7 | 5.6 | 20 | 0.52 | 0.25 | 4.0 |
| Standard | 42,000 | 10 | Passed | 0.61 / 1.44 / 2.0 | 0.10; 0.2 | 5.4 | 19 | 0.59 | 0.23 | 7.1 |
| Standard | 42,000 | 10 | Passed | 0.61 / 1.44 / 2.0 | 0.10; 0.3 | 5.2 | 19 | 0.58 | 0.23 | 6.7 |

- **The fleet shape collapsed at 24,000**, and its compaction backlog grew from 2.4 to 6.6 GB. The [cause](../design/cluster-size.md#the-collapse-of-twelve-nodes) was found later. The virtual CPUs
  waited 28 s in total for the host during the fleet series, against at most 0.5 s in every other series. The node was killed in the collapsed cluster.
- **After a load**, which takes 204 s (fleet) or 190 s (standard) including the wait for compaction, caches are empty and compaction continues.
  The fleet shape missed the budget in both runs of its first 25 s, as it did in an earlier series on a quiet host. The standard shape held it.
- **Runs of 10 s do not establish a sustained rate.** An earlier version passed steps of 8 s at 43,000 and failed 120 s at 36,000.

## Comparison with 0.1.0

Alternating runs on new clusters, each version driven by its own `widecore bench` because the preferred replica of a key differs.
Failed runs are bold; none had an error. The cached workloads ran only twice on 0.2.0.

| Measurement | Seconds | 0.1.0 (`83755f4`) | 0.2.0 |
|---|---|---|---|
| Standard `bid-lookup` at a quarter of data and memory: saturation | 8 | 47,900, 50,200, 53,100 | 54,500, 56,300, 58,700 |
| Its load and the wait for compaction, s | | 33, 34, 35 | 42, 42, 42 |
| Standard cached: saturation | 4 | 119,900, 107,000, 116,700 | 97,400, 127,700 |
| Standard cached at 85,000: read p99, ms | 10 | 1.90, **2.23**, **2.23** | **4.19**, 1.51 |
| Fleet cached at 25,000: read p99, ms | 6 | 1.44, 1.87, 1.87 | 1.11, 0.74 |
| Its CPU per operation, us | | 35, 36, 37 | 29, 25 |
| Fleet cached at 35,000: late reads, % | 6 | **14**, **19**, **47** | **3.1**, **1.7** |
| Fleet cached at 25,000 with `--stock-routing`: read p99, ms | 6 | **2.29**, **3.21**, **4.06** | 0.97, 0.79 | Peak resident memory was 122% of the budget in the collapsed fleet.
