# Whole logged batches in backups and snapshots

**Problem.** A backup reads its segments at different times, and snapshots their nodes. Under load, testers restored up
to 58% of the concurrent logged batches in part.

**Decision.** A hold in the metadata log makes nodes retain the record of each completed batch. A backup saves the
mutations of those records after its last scan, which was [later replaced](batch-partitions-in-backups.md) by their partitions. The [internals](../../docs/internals/cluster-backup.md#logged-batches) list the steps.

**Why each batch is whole.** Suppose that a scan saw a part of a batch, so that a quorum had its record.

- If the record is still stored at the end, the backup reads it.
- If it was deleted with a hold in its node's schema, a quorum had the copy first. The backup reads the copies after the
  stored records, at a level that intersects that quorum.
- Otherwise its node confirmed a schema without the hold, after a quorum had every part. The hold's barrier had not
  passed then, so every scan began later, and after the wait for other datacenters. The scans found all parts.

## Options

| Option | Result |
|---|---|
| A timestamp cut | Overwritten versions are gone. |
| Refuse logged batches during a backup | It takes hours. |
| Retain without confirming the schema | A review's model found partial batches through a stale coordinator. |
| Write the copy and the tombstone as one mutation | It saves a write, but a read repair can spread the tombstone alone. |
| Copies under random keys, with a TTL | The length of a backup is unknown. In the bucket, ordered by change count, one range tombstone removes them. |
| Hold purging through the grace period of the selected tables | Every replica would need the hold before any purged, and horizons are compared across nodes. Limiting the settled time needs no state on disk, but delays all tables. |
| Stop purging while any hold exists | Snapshots every 5 minutes would stop it for ever. Each round's leader therefore remembers its settled times by change count, and uses the last one before the oldest hold. |
| A new hold for the second snapshot of a name on a node | After a failure on one node, the repetition on all nodes used two holds, so `check-restore` refused it. The third starts a new one, and [keeps the previous one](../bugs/backup/snapshots-with-different-holds.md). |
| Each node saves the retained rows that it replicates | It would have to wait for the last snapshot of all nodes. So each reads all records, and keeps those that write its ranges. |

**A wrong first attempt.** The read of the record to be copied used the row's position as a range boundary, which selects
nothing. No record was retained, and the tests under load showed 577 debits beside 440 credits.

**A consequence of sharing the buckets.** A new search for the live records of an alias read whole partitions, and replayed
retained batches into an added table. The alias simulation found it. Every reader of a batch log must start at time 0.

**The stale coordinator.** `WholeBatchTest.CoordinatorWhoseSchemaPredatesTheHoldRetainsItsBatch` isolates a node between
the storing of a record and its deletion, while the hold passes its barrier.

## Costs

- Each logged batch confirms its schema once more in the background, with no message while its core has a lease.
- Under a hold, it also needs one quorum read and one quorum write, and its record stays on disk.
- In a cluster with a batch log, a hold delays purging and erasure. A failed backup's lasts for up to two hours.
- The batch logs need a quorum in each datacenter, so both replicas of a datacenter that has two.
- Each node's snapshot reads all retained records of its keyspaces.
- A saved mutation was restored apart from its partition, which was a [bug](../bugs/backup/batch-restored-apart-from-partition.md).

## Measurements

Three nodes of one core, in the dev build, on a machine that others kept busy. The versions alternated, three runs each.
A batch has two rows of 100 bytes. The CPU time is that of all nodes.

| Work | Before | After |
|---|---|---|
| 20,000 batches without a hold, CPU seconds | 3.1, 3.0, 3.0 | 2.9, 2.6, 3.1 |
| The same under a hold, CPU seconds | 3.4, 3.4, 3.1 | 5.5, 5.0, 6.5 |
| The same under a hold, seconds | 3.1, 2.9, 3.7 | 5.1, 4.3, 6.2 |
| A node's SSTables after those, MB | 100.5, 100.8, 100.5 | 109.3, 111.9, 110.9 |
| Its snapshot of 80,000 rows with those batches, seconds | 0.21, 0.24, 0.26 | 0.39, 0.53, 0.69 |
| The size of that snapshot, MB | 12.2 | 17.7 |
| A backup of 77 MB to a directory, without a batch log, seconds | 0.99, 0.80, 0.99 | 0.78, 0.92, 0.92 |
| The same with a batch log, seconds | 0.67, 0.53, 1.13 | 0.60, 0.68, 0.73 |

So a hold adds about 70% to the CPU time of a small batch, and about 500 bytes to each replica's disk.
