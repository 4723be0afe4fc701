# Second series of 0.4.0: failure scenarios, higher rates and Valkey

The [first series](rates-of-0.4.0.md) confirmed 20,000 operations/s per core with the cores two thirds busy, and ran no failure scenario. This one asks
which resource binds, which scenarios hold on the fleet shape, and how widecore compares with Valkey.

Each part ran on a fresh 32-core AMD EPYC virtual machine. Unless stated, the fleet had half its data and memory: 12 nodes x 256 MiB and 1,100,000 users.
Rates are per core. The final runs are in [performance.md](../../docs/internals/performance.md) and [failure-scenarios.md](../../docs/internals/failure-scenarios.md).

## Which resource binds

- **With the C++ client the disk and the CPUs bind at about the same rate.** The final build failed 28,000 at full scale with 88% busy cores and a disk read latency of only 0.31 ms, so there the CPUs did. At half scale and 28,000 the cores were 82% to 84% busy, and batching keeps them there: one run of 6 s passed 32,000 at 25.4 us and 81%.
  Without steal time, the failures at 28,000 and 32,000 had a mean disk read latency of 0.4 to 1.0 ms, against 0.3 ms in the passes. Whether requests or bytes limit the disk was not separated.
- **With stock routing both are near their limit.** On one host 25,000 failed at 81% busy with 0.275 disk reads per lookup. On another, 22,000 failed at 87% busy with 0.236.
- The generator was at most 70% busy in the runs without steal time. Skew between the cores was not measured.
- Profile at 24,000, in us per operation: the process 14.0, idle polling 8.3, sending 5.9, loopback delivery 5.5, receiving 2.9, other kernel code 2.4, disk and interrupts 2.7.
  The largest function is `memmove`, with 1.1.

## Comparisons

Two clusters of six nodes ran at the same time, so both saw the same host. Each cell lists consecutive runs; the clusters did not swap CPUs.

| Change | Load | Measure | Before | After |
|---|---|---|---|---|
| Reads join the check batch that they close | 28,000, 6 s | Sends per operation | 1.32, 1.33, 1.35 | 1.29, 1.28, 1.27 |
| | | CPU, us | 30.5, 29.0, 28.5 | 29.6, 29.5, 29.2 |
| The same, and rare keys bypass their copies | Stock routing, 22,000, 6 s, 0.4% to 1.1% steal | CPU, us | 40.1, 40.1, 38.6 | 39.5, 39.4, 38.4 |
| `min_sync_interval_us` 4000 and `write_batching_interval_us` 500 | 28,000, 6 s | Write p99, ms | 7.1, 9.4, 8.7 | 6.3, 8.7, 8.1 |
| | | Late reads, % | 0.10, 0.57, 0.43 | 0.33, 0.57, 0.58 |
| Dense cache rows, borrowed resident memory and compressed standby files, together | 24,000, 28 s | Disk reads per lookup | 0.222, 0.228, 0.235, 0.244 | 0.187, 0.191, 0.198, 0.206 |
| | | Bytes written per new byte | 13.4, 12.4, 12.1, 15.1 | 11.5, 11.2, 10.4, 12.8 |
| | | CPU, us | 32.9, 32.6, 32.1, 32.3 | 31.9, 32.4, 33.2, 33.5 |

## What failed

- **Alternating runs on one data set decided nothing.** Disk reads per lookup grew from 0.19 to 0.23 in four minutes, which hid the gain of the dense cache rows, and two of six runs had 1.3% to 3.3% steal time.
- **Steal time is not tolerated near the limit.** With 1.3% to 3.3% of it, 25% to 100% of the reads were late at 28,000 and 32,000. With 18% to 30%, 59% to 75% were late at 8,000, and some requests failed.
- **A wrong guess:** a p99.9 of exactly 2 s was first read as timeouts. The benchmark records every failed request with that latency, also an immediate rejection.
- **`overload` has no verdict.** Eight generator threads cannot send three times the peak, so requests waited up to 25 s in the generator. The servers completed 101% of the peak, with a level heap.
- **`compaction` on all 12 nodes has no verdict.** It had 0% to 1% late reads in its first 14 s, and 10% over all 97 s, with 1.5% steal time and 349,000 rejected reads. `flush` had 2.1% late reads with 2.4% steal time.
- **A rolling restart that held on fresh data missed on grown data**, where the healthy demand was already 51,000 to 57,000 disk reads/s and each restart raised it to 68,000 to 78,000.
- **The refresh was slower than its prototype**, which wrote 7.8 times the usual rate with 0.24% late reads in one run of 13 s at half scale. Without the bulk class 6.0% were late.
  The final steering differs, and so do the data and the loader's threads; the cause of the 2.9 to 4.3 times was not found. In the third run the late seconds were the last two, in which
  disk reads rose from 23,000 to 64,000/s. The loader probably reads its rows back then, but that was not checked.

## Valkey

Valkey 9.1.0 is conda-forge's build. It had six shards, with one primary and two replicas on each of six cores, no persistence, and `hash-max-listpack-value 256`.
A hash is read with `HGETALL` and written with `HSET`, a string with `GET` and `SETRANGE`. A separate C++ generator, which is not in the repository, sent the same keys, skew and mix from 16 threads.
No generator was over 49% busy, and steal time was at most 0.1%.

widecore had 3 nodes x 2 cores of 2 GiB on six other cores. It was a development build between `0d1dede6` and `83700675`, with the older compiler profile:

```sh
widecore bench bid-lookup-cached --overwrite --versions 1 --history-weight 0 --first-rows-weight 0 \
  --cpus 16-31 --connections 8 --concurrency 1536 --warmup 1 --duration 5
```

Compaction that ran between its runs was not counted, which favours widecore. [comparison.md](../../docs/internals/comparison.md#valkey) has the results.
