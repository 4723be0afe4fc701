# Paused batches delayed and shed lookups

**Found by** an independent model that tested backups. Release 0.4.0 does not have it.

**Symptom.** An open loop of logged batches changed 1,000 partitions of 200 KB during a backup. Lookups of another keyspace on that connection took up to 870 ms, and at a higher rate 8 to 13% were shed.

**Cause.** A batch waited for the pause with its admission permit, so about 950 small ones took all the memory that lookups use on a core of 256 MiB.

**Fix.** Beyond half of that memory, a paused batch returns to the queue, and waits as a large request.

**Failed attempt.** At first such a batch skipped the pause. That protected the lookups, but no round ended until the [strict ones](batches-keep-backup-from-ending.md).

Three backups for each row, on three nodes of one core, with the development build on an overloaded machine, so these show only gross effects:

| Load | Version | Slowest lookup of each backup, ms | Failed lookups | Failed batches |
|---|---|---|---|---|
| 2,000 batches per second, 256 MiB | Before | 596, 539, 50 | 0 | 0 |
| | Skipping the pause | 81, 115, 51 | 0 | 5 to 7% |
| | Returning to the queue, with shorter rounds because the machine was less busy | 39, 23, 44 | 0 | 0 |
| 3,000 per second, 128 MiB | Before | 891, 695, 1,062 | 15 to 44% | 15 to 44% |
| | Returning to the queue | 663, 178, 667 | 0 to 5% | 10 to 32% |

**Cost and limit.** Large reads, including the first of a statement, can wait for the pause. The classes share the memory of the queue, so a rate that fills it still delays lookups.

**Test.** `BatchPartitionTest.PausedBatchesLeaveMemoryForOtherRequests`.
