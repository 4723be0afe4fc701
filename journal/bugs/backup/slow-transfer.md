# A slow location never completed a large partition

**Found by** an independent model that tested backups.

**Symptom.** At 120 KB/s, a partition of 14 MB restarted four times in 240 s. At 60 KB/s, its restore failed.

**Cause.** Replicas discard a read view or an upload after 30 s without a request, and one object took longer.

**Fix.** During a transfer, the job repeats its next read, or sends an empty part, every 5 s.

**Cost.** A stalled transfer keeps that view or upload until it fails.

**Test.** `test_large_partition_outlasts_a_slow_transfer`.
