# Pacing merges by the flush rate

## Problem

The [disk scheduler](disk-scheduler.md) gives a class an allowance between the device's budget and a fixed depth, by its backlog. On the test
machine, 0.4 to 2% of the foreground requests of a healthy cluster are late, whether compaction writes 20 or 100 MB/s. The target is 0.5%, so the budget
stays near its floor, and the backlog alone sets the rate. Two of its curves were wrong for that:

- **Standby merges** had an urgency of at most 0.25, so that the runs of a bulk load would not delay the first lookups. At the floor that is less than the
  writes require. With `bid-lookup` at 42,000 operations/s per core, the upper runs grew from 680 to 915 MB per core in 100 s.
- **Tier merges** had an urgency that rose from 0 at 16 runs to 1 at 27. Three tiers of up to 8 runs pass through that range all the time, so the merges
  alternated between the floor and full speed. `ingest` at 80,000 per core passed for 50 s, and then shed 2 to 7% of the writes with the cores 80% busy on average.

## Options

| Option | Verdict |
|---|---|
| A higher urgency for a given size of the upper runs | Not built: after a bulk load that size is at its maximum, just when the cache is cold |
| Exclude the core's own delays from the disk's latency | Not built. It may lift the budget, but a device with a long tail would still starve the merges |
| A byte rate: the flush rate times the write amplification | Not built: a second mechanism beside the backlog, which cannot yield to lookups |
| A debt: each flush adds the bytes that it requires of the merges that are still due, each step subtracts its input, and the urgency is the debt over 8 steps | Chosen. It is an integral controller, so it needs no estimate of the device. It expires when flushes stop |

## Simulated results

`MergePacingTest`: a disk with a latency of up to 8 ms, so that the budget is at its floor. The runs are deterministic.

| | Before | With the debt |
|---|---|---|
| Upper runs over the base run, after overwriting 1.25 times the data | 0.37 | 0.14 |
| Reads for a standby key | 2.82 | 2.37 |
| Bytes that compaction wrote for each flushed byte | 2.7 | 3.6 |
| Tiers only: peak over mean of the bytes written in four flushes | 2.41 | 1.52 |
| Tiers only: most runs | 21 | 27 |

The standby merges write more than before, because they now do the work that they had skipped.

## On a quiet machine

3 nodes x 2 cores, release builds. The two versions ran once each on different hosts, not alternately. 10cd6e2 also has the
[histogram's fix](compaction-by-read-role.md#what-went-wrong) and changes to the read path and the cache, so the differences are not the gain of pacing alone.
Rates are per core, and percentages are late reads.

| Run | 60c2c90 | 10cd6e2 |
|---|---|---|
| 20,000 at 17 to 18 times memory | 320 MiB, 3 x 80 s: 0.71, 2.7 (the host took CPU time) and 0.39% | 384 MiB with 14 GB per node, 120 s: 0.05%, 14.1 bytes written per byte of new rows |
| 42,000 with 1 GiB | 2 x 50 s: 7.1 and 4.3% | 3 x 120 s: 0.07, 0.92 and 10.3%, with 0, 35,392 and 728,866 errors |
| Its upper runs, per core | 680 to 915 MB in 100 s | 776 to 874 MB in 300 s |
| Cold cache, after the load's merges | 10,000 with 320 MiB, 15 s: 22% | 21,000 with 1 GiB, 20 s: 0.05% |
| The same without waiting, quarter scale | | In steps of 2 s: 96, 93, 89, 79, 67, 22, 19%, then 0.6 to 1.6% |
| `bid-lookup-steady`, quarter scale, 34,000 | | 2 x 80 s: 0.29 and 1.9% |
| `ingest`, rejected writes | 80,000, 4 x 50 s: 0, 2.0, 4.8 and 6.7% | 70 s each: 0.04% at 80,000, 0.8% at 70,000, 0.2% at 60,000, none at 50,000 |

The commands of the 10cd6e2 runs were:

```sh
WIDECORE_MEMORY_PER_CORE=320M scripts/benchmark.sh bid-lookup --rate 120000 --duration 120
scripts/benchmark.sh bid-lookup --rate 252000 --duration 120 --runs 3
scripts/benchmark.sh ingest --rate 300000 --duration 70 --runs 4
scripts/benchmark.sh bid-lookup --rate 126000 --duration 20 --warmup 0
WIDECORE_MEMORY_PER_CORE=256M scripts/benchmark.sh bid-lookup --users 550000 --rate 126000 --duration 30 --warmup 0 --no-compaction-wait

widecore cluster start --directory DIRECTORY --cores-per-node 2 --cpus 0-5 --memory-per-core 256M --set purge_margin_s=8
widecore bench bid-lookup-steady --cpus 8-15 --users 550000 --rate 204000 --duration 80 --runs 2 --warmup 10
```

- **`ingest` is not shown to gain.** The four runs of 10cd6e2 were separate commands, so each waited for a full merge of the previous one's data. The rejections at 70,000 and 60,000
  all fell in the first sampling period after that wait; their cause is not known. The first three runs also ended with a lag ratio above 1,
  probably from more than 32 runs. The urgency from the run count then rose from 27 to 40 runs, as in the simulated results above. It now rises from 24 to 30, which was tested in the simulator only.
- **The limit of `ingest` is the disk.** At 80,000 with two tiers, the log, the flushes and the merges transfer 1.1 GB/s, and merges alone reached 0.9 to 1.1 GB/s on the idle device. A larger
  fan-in leaves two tiers at this size. Memtables that borrow the empty cache would remove one, but lengthen the replay after a crash; that was not built.
- **42,000 decays** as the appends raise the disk reads per lookup from 0.23 to 0.29, and the rolling merge doubles compaction to 90 MB/s. 5 to 6% of the disk's requests were then late.
- **Lookups straight after a load** find a user in about 2.5 runs, with a cold cache, which is more reads than the disk has. Keeping the preferred spans merged during the load would
  fix that, but would raise the merged bytes of `ingest` by half (an estimate), and a core cannot tell the two apart.
- **The division of memory is unchanged.** The hit rate rises by about 10 points for each factor of e in the cache's size. Giving it half of the resident budget would save an estimated 4,000 reads/s
  at 42,000, and double the rolling merge, which costs at least as much. At 17 times memory, 20 bytes per byte would need both a standby ratio of 4 and a resident share of 40%, at the cost of more reads.
