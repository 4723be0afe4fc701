# The start of a core with much data

The target is that a core with 70 GB serves within 10 s, extrapolated from 40 GB. **40 GB has not been run**: the disk was shared with builds.
These are single runs of one node with one core and 1 GiB, on a machine that was 2 to 6 times oversubscribed.

| Data | Indexes and filters | Stop | Until the stores are open | Until it serves |
|---|---|---|---|---|
| 13.0 GB in 2.4 million partitions, at `1d1e4b7d` with a debugging log of every write | 62 MB, 0.47% | `SIGTERM`; `SIGKILL` | 0.3 s; 0.2 s | 2.1 s; 1.5 s |
| 6.8 GB in 16 million partitions, at `f9b17a9a`, with the disk overloaded | 60 MB, 0.87% | `SIGTERM`; `SIGKILL` | 1.5 s; 1.6 s | 6.6 s; 6.7 s |

Opening reads the indexes, so it grows with the data. The rest is the warming of the cache, which ends after 5 s at any size.
By proportion, 70 GB would serve after 7 s in the first case, and after 21 s in the second. The indexes would take 330 and 610 MB.

No lookup figure is usable. In the second case, 5,000 operations/s failed with 80% late reads and 17,915 errors.
