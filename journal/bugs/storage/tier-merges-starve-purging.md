# Tier merges could still starve purging

**Found by** an independent model that reviewed the tests: `DiskUseTest.TierMergesDoNotStarvePurgingOnASlowDisk` failed with 2 of 32 seeds.

**Symptom.** Under a steady TTL load on a slow simulated disk, the tables usually stayed at 18 MB. In some runs they grew to 49 MB within a minute, and flushes waited.

**Cause.** [Purging preceded the tier merges](../../design/purge-horizon.md#a-plateau-of-disk-use-on-a-slow-disk) only up to 40 of the 48 allowed runs. Above that, the tier merges
rewrote the garbage too slowly to lower the count, so purging hardly ran again.

**Fix.** A short purge goes first until flushes wait.

| Disk latency up to | Seeds above the test's limit, before | After |
|---|---:|---:|
| 13 ms (the test) | 2 of 32 | 0 of 48 |
| 15 ms | 7 of 8 | 1 of 8 |
| 20 ms | 4 of 4 | 4 of 4 |

The test is unchanged. The fix was not measured on real processes.

**Cost.** During such a purge, a flush may wait for one tier merge that would have started earlier. At 13 and 15 ms, fewer flushes waited than before.

**Test.** `CompactionPolicyTest.ShortPurgePrecedesTierMergesUntilFlushesWait`.
