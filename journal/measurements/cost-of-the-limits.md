# What the fixes of memory, waits and full disks cost

Commit `09e25f55` ran against `02287748` on an idle machine with 32 AMD EPYC cores, alternately, with at most 0.01% of steal time. It had a retrained compiler profile.
Each run started 4 nodes x 2 cores x 256 MiB, loaded 200,000 users, and ran the four cases in this order for 7 s each. No answer was wrong. The cells are operations/s per core in three runs.

| Case, as a closed loop | Disk reads per lookup | `02287748` | `09e25f55` | Change of the median |
|---|---|---|---|---|
| `bid-lookup`, just after the load | 0.1 | 53,261, 52,896, 52,686 | 52,317, 50,601, 52,810 | -1.1% |
| `bid-lookup` | 0.01 | 57,737, 56,178, 56,604 | 54,860, 55,870, 57,079 | -1.3% |
| `bid-lookup --stock-routing` | 0.01 | 56,398, 52,462, 53,904 | 52,407, 53,802, 55,317 | -0.2% |
| `bid-ranking` | 0.5 | 3,932, 3,705, 3,863 | 3,670, 3,840, 3,829 | -0.9% |

The ranges overlap in every case. Most of this data was cached, so the runs show the cost in CPU time, and not the rate of the main job at 2 ms.

## With more cache misses

Commit `7fac0317` has all later fixes too. It ran in the same way with 128 MiB per core and 400,000 users.

| Case, as a closed loop | Disk reads per lookup | `02287748` | `7fac0317` | Change of the median |
|---|---|---|---|---|
| `bid-lookup`, just after the load | 0.4 | 24,976, 23,149, 23,916 | 24,798, 29,060, 25,367 | +6.1% |
| `bid-lookup` | 0.23 | 37,603, 39,780, 41,796 | 37,268, 42,228, 34,168 | -6.3% |
| `bid-lookup --stock-routing` | 0.23 | 34,203, 37,611, 40,034 | 33,093, 42,608, 32,098 | -12.0% |
| `bid-ranking` | 0.6 | 3,120, 3,303, 3,330 | 3,192, 3,461, 3,228 | -2.3% |

The new build had both the best and the worst run of the second and third case, so these runs neither show nor exclude a cost above 3%. The spread is unexplained; steal time was at most 0.02%.
Both builds rejected about 100,000 requests just after the load, and up to 7,571 in a later case. No answer was wrong.
