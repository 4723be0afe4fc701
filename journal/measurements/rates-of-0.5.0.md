# Rates of 0.5.0

These are all runs of commit `331741a0` ("Retrain the compiler's profile") and of release 0.4.0 (`31f31298`) in one series, on an otherwise idle virtual machine with 32 AMD EPYC cores and one disk that all nodes share.
Both were built by `scripts/build.sh`, and had default settings. Rates are operations/s per server core. **Steal time was at most 0.02% in every run, and no answer was wrong.**

| Case | Target | Result |
|---|---|---|
| `bid-lookup` for 300 s | 28,000, three times | **Missed.** One run at 28,000 had 1.24% late reads. Two at 26,000 passed; there was no third |
| The same with stock routing | 24,000 | **Not run.** On six nodes, two of three runs of 8 s passed, and all three of 0.4.0 |
| 1.5 times saturation, C++ client: reads within 2 ms, as a share of the 20,000 reads/s at 24,000 | 70% | Met: 152% to 167%, against 4% to 5% |
| The same with stock routing | 50% | **Met in two of three runs:** 58%, 80% and 36%, against 3% to 4%. A quarter fewer operations succeed |
| Ten kills at 17,000 | None refused; worst second 2% | No request failed. **Two kills missed**, with 4.0% and 2.5% |
| Saturation, bids, writes alone | No slower | The ranges overlap those of 0.4.0 |

## Five minutes on the fleet shape

12 nodes x 1 core x 512 MiB held 2,200,000 users. The runs share one data set, whose SSTables grew from 39 to 48 GB. No request failed in them.

| Run | Rate | Result | Read p50 / p99 / p99.9, ms | Late reads; worst second, % | Write p99, ms | CPU per operation, us | Disk reads per lookup | Steal, % |
|---|---|---|---|---|---|---|---|---|
| 1, from 48 s after the load | 28,000 | **Failed** | 0.54 / 2.23 / 8.3 | 1.24; 11.9 | 8.7 | 29.1 | 0.17 | 0.01 |
| 2 | 26,000 | Passed | 0.45 / 1.38 / 4.6 | 0.34; 4.1 | 6.9 | 29.4 | 0.20 | 0.00 |
| 3, after a restart | 26,000 | Passed | 0.47 / 1.64 / 8.7 | 0.60; 7.9 | 9.2 | 29.6 | 0.24 | 0.01 |

The rule was fixed beforehand: continue at 26,000 if the first run has over 1.2% late reads. Peak resident memory was 536 MiB, and the nodes wrote 13.4 to 14.5 bytes per byte of new rows.

| For each 30 s | Late reads, % | Compaction, MB/s |
|---|---|---|
| Run 1 | 1.20, 2.81, 1.53, 1.62, 0.93, 0.91, 1.54, 0.69, 0.77, 0.43 | 152, 204, 172, 145, 137, 195, 207, 106, 107, 109 |
| Run 2 | 0.19, 0.19, 0.28, 0.41, 0.37, 0.41, 0.52, 0.61, 0.20, 0.25 | 96, 104, 98, 97, 156, 147, 128, 133, 151, 151 |
| Run 3 | 0.47, 0.14, 0.37, 0.49, 0.68, 0.98, 0.86, 0.58, 0.83, 0.63 | 111, 144, 144, 113, 143, 128, 132, 143, 129, 142 |

- **Run 1 did not wait for the load's compaction backlog.** Its last 90 s, with the least compaction, had 0.4% to 0.8% late. The backlog may have caused the failure, but no run tested that.
- **26,000 shows no gain over 0.4.0**, which was not run at that rate, and saturates at the same rate.
- **A cold cache just after a load still fails.** The 45 s at 17,000 before run 1 had 33.9% late reads, and 1,608,539 of 9.2 million requests were rejected. The 20 s at 17,000 after the restart passed, with 0.62% late.

## Ten kills

They followed run 3 on the same cluster, at 17,000 with the C++ client and idempotent writes. Each node was down for 7 s, and the next kill came 5 s after it was ready.
The kills that [refused reads on 0.4.0](../design/failover.md) had half the data and memory, so this is not the same test.

| Late reads, % | Node 12 | 11 | 10 | 9 | 8 | 7 | 6 | 5 | 4 | 3 |
|---|---|---|---|---|---|---|---|---|---|---|
| The 2 s before the kill | 0.10 | 0.12 | 0.05 | 0.07 | 0.07 | 0.05 | 0.05 | 0.05 | 0.04 | 0.09 |
| While the node was down | 0.41 | 0.34 | 0.14 | 0.39 | 0.20 | 0.17 | 0.78 | 0.13 | 0.12 | 0.69 |
| The worst of those seconds | 1.09 | 0.97 | 0.63 | 1.12 | 0.57 | 0.63 | **4.03** | 0.27 | 0.24 | **2.54** |
| The worst second of its return | 1.28 | 0.18 | 1.48 | 0.29 | 1.91 | 0.33 | 0.23 | 0.63 | 0.14 | 1.41 |

In all 210 s, 0.22% of the reads and 0.16% of the writes were late, and no request failed. Steal time was at most 0.01% during each kill.

For comparison, three kills of `6abe4092` at 16,000 had 0.45%, 0.14% and 0.07% late reads, and worst seconds of 5.003%, 1.2% and 0.6%. The first rejected 503 reads, 30 s after a start of the cluster.

## Against 0.4.0

Two clusters of 6 nodes x 1 core x 256 MiB, each with 550,000 users, took turns on the same CPUs, 0.4.0 first. The other cluster was stopped meanwhile. The new `widecore bench` drove both,
except that each version's own C++ client ran its overload. Each cell lists three runs in order.

| | 0.4.0 | `331741a0` |
|---|---|---|
| **Saturation, C++ client** (4 s, 768 in flight) | 52,000, 44,000, 49,900 | 52,200, 51,200, 44,700 |
| CPU per operation, us | 19.2, 21.9, 19.7 | 19.0, 19.4, 21.8 |
| Rejected requests | 0, 1,195, 1,487 | 0, 0, 656 |
| Steal, % | 0.02, 0.00, 0.02 | 0.02, 0.02, 0.02 |
| **Saturation, stock routing** (4 s, 768 in flight) | 43,000, 39,500, 38,700 | 40,700, 43,800, 40,200 |
| CPU per operation, us | 23.0, 24.5, 25.1 | 23.4, 22.5, 23.9 |
| Rejected requests | 2,894, 5,669, 1,312 | 398, 0, 593 |
| Steal, % | 0.00, 0.02, 0.02 | 0.00, 0.00, 0.00 |
| **20,000, stock routing** (the first 8 s after the start): late reads, % | **1.46**, 0.05, 0.04 | 0.34, 0.28, 0.26 |
| Steal, % | 0.01, 0.01, 0.01 | 0.01, 0.01, 0.02 |
| **24,000, stock routing** (8 s): late reads, % | 0.10, 0.43, 0.30 | 0.24, 0.26, **1.04** |
| Read p99, ms | 1.28, 1.44, 1.44 | 1.38, 1.25, **2.10** |
| Worst second, % | 0.4, 1.5, 0.6 | 0.7, 0.6, 6.2 |
| Write p99, ms | 5.1, 5.6, 5.4 | 5.2, 5.2, 6.0 |
| CPU per operation, us | 35.2, 32.1, 32.4 | 31.6, 31.3, 32.8 |
| Steal, % | 0.01, 0.01, 0.01 | 0.01, 0.01, 0.01 |
| **1.5 times saturation, C++ client** (the last 4 s of 6): offered | 77,900, 66,000, 74,800 | 78,300, 76,900, 67,100 |
| Reads within 2 ms, per second and core | 1,032, 711, 923 | **33,375, 32,045, 30,414** |
| Successful operations | 50,500, 49,600, 51,100 | 49,200, 48,000, 46,300 |
| Read p50 of the median second, ms | 11.5, 16.3, 12.7 | 1.3, 1.3, 1.3 |
| Write p99 of the median second, ms | 62, 64, 61 | 7, 8, 8 |
| Rejected writes | 99,742, 47,400, 76,442 | 0, 0, 0 |
| Steal, % | 0.01, 0.01, 0.00 | 0.01, 0.00, 0.00 |
| **1.5 times saturation, stock routing** (the last 4 s of 6): offered | 64,500, 59,300, 58,000 | 61,100, 65,600, 60,400 |
| Reads within 2 ms, per second and core | 826, 582, 555 | **11,585, 16,080, 7,229** |
| Successful operations | 49,300, 42,300, 46,000 | **36,200, 33,600, 33,900** |
| Read p50 of the median second, ms | 17.6, 15.7, 13.2 | 2.9, 1.3, 4.0 |
| Write p99 of the median second, ms | 66, 68, 66 | 58, 21, 81 |
| Rejected writes | 52,369, 55,438, 30,727 | 998, 7,193, 9,893 |
| Steal, % | 0.00, 0.01, 0.00 | 0.01, 0.01, 0.01 |
| **`bid-ranking` at 1,000** (4 s, 250,000 candidates): p99, ms | 1.47, 1.25, 1.05 | 1.31, 1.31, 1.25 |
| p50, ms | 0.52, 0.52, 0.44 | 0.56, 0.56, 0.51 |
| Late bids, % | 0.38, 0.12, 0.16 | 0.17, 0.07, 0.10 |
| CPU per operation, us | 267, 269, 247 | 273, 269, 264 |
| Steal, % | 0.02, 0.00, 0.00 | 0.02, 0.00, 0.02 |
| **Saturation of `ingest`** (4 s, 4,096 in flight) | 66,300, 68,100, 64,600 | 66,300, 63,900, 66,200 |
| Steal, % | 0.00, 0.00, 0.02 | 0.02, 0.00, 0.02 |

- **Latency under overload costs throughput.** By the medians, 5% fewer operations succeed with the C++ client, and 26% fewer with stock routing, which is 77% to 89% of its saturation.
- **Both versions reject some requests of a closed loop.** The cause was not recorded.
- The clusters were loaded at the same time, and then ran 25 s at 12,000 together. With cold caches, 20.0% of the reads of 0.4.0 were late and 18.6% of the new version's; each rejected about 140,000 requests.

**An earlier trial** ran `aef4257d`, before the new profile and the new shedding for lack of CPU time, with at most 0.02% steal time. Its `ingest` reached 61,200, 63,000 and 55,000 against 65,300, 65,500 and 65,300.
In single runs, it saturated at 51,200 against 50,200, and at 41,100 against 41,300 with stock routing. At 24,000 with stock routing 0.30% were late against 0.35%, and the p99 of bids was 1.15 against 1.08 ms.
Under overload it served 31,462 reads on time against 1,166 with the C++ client, but 364 against 817 with stock routing.

## Commands

Rates are totals here. `R` is 1.5 times the saturation rate of the same turn and routing.

```sh
# Six nodes. Each turn starts the cluster, runs the lines from the 120000 to the 6000, and stops it.
widecore cluster start --directory DIR --nodes 6 --cores-per-node 1 --memory-per-core 256M --cpus 0-5 --address-prefix 127.0.2.
common="--hosts 127.0.2.1,127.0.2.2 --users 550000 --cpus 16-25 --connections 13 --no-compaction-wait"
bids="--candidates 250000 --candidate-write-rate 5000"
widecore bench bid-lookup $common --json --stock-routing --rate 120000 --warmup 0 --duration 8
widecore bench bid-lookup $common --json --stock-routing --rate 144000 --warmup 2 --duration 8
widecore bench bid-lookup $common --json --stock-routing --concurrency 768 --warmup 1 --duration 4
widecore bench bid-lookup $common --json --concurrency 768 --warmup 1 --duration 4
widecore bench bid-lookup $common --timeline --rate R --duration 6
widecore bench bid-lookup $common --timeline --stock-routing --rate R --duration 6
widecore bench bid-ranking $common $bids --json --concurrency 32 --warmup 0 --duration 4  # Fills the cache.
widecore bench bid-ranking $common $bids --json --rate 6000 --warmup 1 --duration 4
widecore bench ingest $common --json --concurrency 4096 --warmup 1 --duration 4  # In six later turns.

# The fleet.
widecore cluster start --directory DIR --nodes 12 --cores-per-node 1 --memory-per-core 512M --cpus 0-11 --address-prefix 127.0.1.
common="--hosts 127.0.1.1,127.0.1.2 --users 2200000 --cpus 16-25 --no-compaction-wait"
widecore bench bid-lookup $common --load-part 0 1
common+=" --connections 13"
widecore bench bid-lookup $common --json --rate 204000 --warmup 0 --duration 45  # 20 s after the restart.
widecore bench bid-lookup $common --json --rate 336000 --warmup 3 --duration 300
widecore bench bid-lookup $common --json --rate 312000 --warmup 2 --duration 300  # Run 3: --warmup 3.
# Meanwhile, for each node: SIGKILL, 7 s, `cluster start-node`, `admin check-ready` until it succeeds, 5 s.
widecore bench bid-lookup $common --timeline --idempotent-writes --rate 204000 --duration 600
```

## What stands in the way

- **The healthy rate.** Saturation is unchanged: the kernel's network code takes over 40% of a saturated core, and [nothing lowered it](../design/stock-routing-cost.md). Long runs add compaction and a falling hit rate on one shared disk.
- **After a load,** a miss costs over two disk reads, which is more than that disk serves. No scheduler removes that excess.
- **Stock routing under overload** needs a rejection that is cheaper than a TCP response. Only a client can reject for free.
- **The 900 s outage was not run on this version.** The pacing of its replay is unchanged.
