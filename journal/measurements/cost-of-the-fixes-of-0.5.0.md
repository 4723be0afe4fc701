# What the fixes of 0.5.0 cost the main job

Three alternating runs of each commit on a quiet machine of 32 cores, with at most 0.02% steal time. Each commit used its own client, and the unchanged compiler profile of 0.4.0:

```sh
WIDECORE_NODES=6 WIDECORE_MEMORY_PER_CORE=256M scripts/benchmark.sh --fleet bid-lookup --users 550000 --concurrency 768 --duration 15
```

| | 0.4.0 (`31f31298`) | `92338f1c` |
|---|---|---|
| Saturation, operations/s per core | 45,829, 41,965, 43,462 | 42,322, 36,232, 43,962 |
| CPU per operation, us | 21.3, 23.1, 22.5 | 22.9, 26.6, 22.0 |
| Disk reads per lookup | 0.18 | 0.18 |

The median is 2.6% lower, which is within the range of 0.4.0's runs. The second run was 17% below that median, for an unknown reason. So these runs show no cost, and do not exclude one of several percent.
No run had a wrong answer. All had errors, as a saturated disk queue refuses reads. The rate at a read p99 of 2 ms was not measured.

## Profiles

One profile of each version at 16,000 operations/s per core, on six nodes of a busy machine, showed no cost either. Without the event loop, the process had 31.1% of the samples in 0.4.0, and 30.4% with the fixes.
No function of the process gained more than 0.3% of the samples. The later changes for overload and congested networks were not included.
