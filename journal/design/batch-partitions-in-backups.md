# Saving the partitions of logged batches, not their mutations

**Problem.** [Whole batches](whole-batches-in-backups.md) added the mutations of concurrent batches to partitions that had been
read earlier. That gave [states that never existed](../bugs/backup/batch-without-earlier-writes.md),
[parts of partitions during a restore](../bugs/backup/batch-restored-apart-from-partition.md) and
[erased values in snapshots](../bugs/backup/deleted-value-in-batch-file.md). Under load, all 96 rows of a test had the first defect.

**Decision.** The backup reads those partitions again, in [rounds](../../docs/internals/cluster-backup.md#rounds), as a live migration
copies dirty pages. The merge of two states of a partition is the later one, so the restore has only states that existed.

**Why it is whole.** A batch is stored before any part is applied. So the scan after a round finds every batch that the round's reads
can have seen. A batch that it finds for the first time was stored after the previous scan began, and no earlier round saw it. If no
such batch writes a partition of this round, the backup has no part of them.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Retain every write under a hold | Each write would need a batch record, for hours. It fixes only the first bug. |
| Save each batch's partitions before it is applied | The latency of a batch would grow with its partitions. |
| Read again, and drop the items above a timestamp | A plain write before the cut is gone if a later one has overwritten it. |
| Pin the state of all stores under a short pause | The pause would not depend on the load. But it needs table snapshots in the storage engine and in the read path. |
| Rounds without a pause | A hot partition never lets them end. |
| A pause in the metadata log, on which the proof rests | It needs a barrier, and an expiry that does not trust clocks. A dead command would block batches until then. |
| Rounds, and an advisory pause | Chosen. A node that misses the pause only causes another round. |

**A wrong guess.** A scan of the batch logs seemed to cost only as much as its new records. But each deleted record leaves a tombstone that
the hold keeps, so a pause would have grown with the length of the backup. Rounds therefore read only recently dated records. That alone
would rest on clocks, so one full scan follows the pause.

**A second one.** Core 0 first sent all 256 reads of a scan at once. They were relayed to the other cores, filled the limit for relayed reads, and a
client's batch failed with `Overloaded`. Each read now starts on its owning core, and only a long round trip raises their number above 32 for each core.

**What a tester found.** An independent model attacked the first version on real processes. All restores that it checked were correct, but:

| Case | Fix |
|---|---|
| Windows of 2 and 4 s timed out healthy batches | A batch keeps half of its timeout |
| A node behind one broken link never paused, so 3 of 4 backups failed after 22 to 40 s | Other nodes relay the request. Both repetitions then took 4 s. |
| 64 hot partitions of 6 MB exceeded the 32 views, and a backup took 77 and 112 s instead of 1.2 s | 128 views, with smaller first pages: one run with partitions of 2 MB took 2.9 s. That only moves the limit, which pinned table states would remove. |

## Costs and limits

- A batch waits for at most half of its timeout. If no round fits into that, the backup [refuses batches](../bugs/backup/batches-keep-backup-from-ending.md) for a round. While a backlog is read, closed-loop clients get one batch for each window.
- One node reads all those partitions. If the cluster's batches outpace it, they are throttled until it has caught up.
- Each node's snapshot has all partitions that any batch has written since its oldest hold, and an incremental one does not compare them with its base.
- A large partition that batches keep changing is saved about three times. A row above 127 MiB in it now fails a snapshot too.
- A quorum may lack a deletion at `ONE`. So such a partition from another node's range counts as having only the deletions before [that range's purge horizon](../bugs/backup/batch-file-dates-snapshot-at-zero.md).

## Measurements

Three nodes of one core, in the release build of the first version, on a machine that others kept busy. Closed-loop clients kept 96 requests in
flight, and each batch wrote one of 50 hot partitions and a new one. There was only one run of each, so these show gross effects.

| Work | Mutations | Partitions |
|---|---|---|
| A backup beside about 8,000 batches per second: seconds, MB | 0.75, 1.1 | 0.73, 0.9 |
| Its slowest batch, ms | 26 | 80 |
| Three concurrent snapshots after 10 s of about 6,000 batches per second under a hold: seconds, MB | 0.98, 28.7 | 3.51, 21.2 |
| Their slowest batch, ms | 112 | 249 |
| Batches per second meanwhile | 3,450 | 1,944 |
| Restored rows with a state that never existed, of 96, in either case | 96 | 0 |

Five rounds of the backup campaign with seed 2 found 544 violations before, and none after.
