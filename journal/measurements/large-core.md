# The start of a core with much data

The target is that a core with 70 GB serves within 10 s, extrapolated from 40 GB. [A later run](#46-gb-on-an-idle-machine) reached that size; the first ones shared the disk with builds.
These are single runs of one node with one core and 1 GiB, on a machine that was 2 to 6 times oversubscribed.

| Data | Indexes and filters | Stop | Until the stores are open | Until it serves |
|---|---|---|---|---|
| 13.0 GB in 2.4 million partitions, at `1d1e4b7d` with a debugging log of every write | 62 MB, 0.47% | `SIGTERM`; `SIGKILL` | 0.3 s; 0.2 s | 2.1 s; 1.5 s |
| 6.8 GB in 16 million partitions, at `f9b17a9a`, with the disk overloaded | 60 MB, 0.87% | `SIGTERM`; `SIGKILL` | 1.5 s; 1.6 s | 6.6 s; 6.7 s |

Opening reads the indexes, so it grows with the data. The rest is the warming of the cache, which ends after 5 s at any size.
By proportion, 70 GB would serve after 7 s in the first case, and after 21 s in the second. The indexes would take 330 and 610 MB.

No lookup figure is usable. In the second case, 5,000 operations/s failed with 80% late reads and 17,915 errors.

## 46 GB on an idle machine

One core of `258e76f5` with 2,300 MiB was loaded in four steps, with `--replication-factor 1 --features 6 --versions 2 --min-value-bytes 200 --max-value-bytes 600`.
Those partitions are about as large as `bid-lookup`'s, but have fewer rows and load faster. The page cache was dropped before each start.

| Data, GB | Partitions, millions | Load of the step, s | Compaction in the step, GB | Indexes and filters, MB | Stop | Until it serves, with no keys to warm, s |
|---|---|---|---|---|---|---|
| 11.5 | 2.4 | 73 | 11 | 69 | `SIGTERM` | 0.6 |
| 23.0 | 4.8 | 121 | 30 | 138 | `SIGKILL` | 0.7 |
| 34.5 | 7.2 | 116 | 28 | 197 | `SIGTERM` | 0.8 |
| 46.1 | 9.6 | 100 | 25 | 260 | `SIGKILL` | 0.7 |

Compaction then wrote 44 GB in about 150 s, which left 13 of 60 runs and 221 MB of indexes. Beside it, 10,000 operations/s had a read p99 of 0.54 and 0.59 ms; the first of those runs failed the backlog check.
24,000 passed for 20 s with 0.93 ms. With keys to warm, the core served after 5.8 s (`SIGTERM`) and 5.9 s (`SIGKILL`). Opening took under a second at every size, so 70 GB should serve after about 6 s.
Resident memory peaked at 2,266 MiB. Partitions of 250 bytes were not run at this size.
