# Logged batches with short timeouts kept a backup from ending

**Found by** an independent model that tested backups. Release 0.4.0 does not have it.

**Symptom.** Batches with `USING TIMEOUT 10ms` changed a few partitions. The backup saved those about 30 times, and failed.

**Cause.** A backup ends only with a [round](../../design/batch-partitions-in-backups.md) that no batch disturbs, and a paused batch proceeded after half of its timeout.

**Fix.** Once the longest window has failed twice, up to three rounds refuse such batches before any effect.

Saving only the mutations of the last batches would refuse nothing, but brings back [states that never existed](batch-without-earlier-writes.md).
Acknowledging a batch before it is applied would hide it from its client's next read.

**Cost.** Those batches fail with `Overloaded` for one round, and at most three times for 4 s. Each node's snapshot does that by itself. A backup whose rounds take over 4 s still fails.

**Tests.** `BatchPartitionTest.BackupEndsBesideBatchesWithShortTimeouts` and `StrictPauseRefusesBatchesOnlyInItsFirstWindow`.
