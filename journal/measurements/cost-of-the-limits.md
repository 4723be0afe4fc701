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

## Against release 0.4.0

Commit `85c540be` has a retrained profile, and all changes of 0.5.0 to the common request paths. It ran alternately with `31f31298` on the same kind of machine, with 4 nodes x 2 cores x 128 MiB and 400,000 users.
Each lookup needed 0.23 to 0.26 disk reads, and steal time was 0.01%. No answer was wrong.

| Case | Seconds | `31f31298` | `85c540be` | Change of the median |
|---|---|---|---|---|
| Closed loop just after the load, operations/s per core | 8 | 40,242, 36,419, 40,784 | 37,559, 45,027, 41,591 | +3.4% |
| Closed loop | 25 | 43,286, 39,136, 41,143 | 39,997, 44,047, 40,502 | -1.6% |
| Closed loop with `--stock-routing` | 25 | 39,279, 32,650, 37,876 | 36,118, 38,802, 32,981 | -4.6% |
| 20,000/s per core, read p99 in ms | 15 | 1.05, 1.02, 0.93 | 1.03, 0.92, 1.18 | +1.7% |
| The same, CPU time per operation in us | 15 | 33.9, 33.3, 32.6 | 33.8, 32.6, 34.5 | +1.5% |

The runs of one build differ by up to 20%, so these figures show no difference, and cannot exclude one of 5%. Both builds rejected up to 0.6% of the requests in a closed loop, and none at the fixed rate.
In two of its three runs, nodes of the new build logged that they were near their memory limit.

An earlier comparison had `72a99f94`, before resident memory was watched. Its second case gave 44,153, 45,981 and 37,250 against 43,164, 40,617 and 39,820, and its third 37,368, 36,893 and 36,330 against 38,054, 41,162 and 33,903.
