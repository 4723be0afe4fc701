# Completeness of a restore, and incremental snapshots

## Problem

The restore of one of four nodes' snapshots printed "Completed" with 224,670 of 300,000 rows. A snapshot
did not say which ranges it held, and no node knew what the others had restored.

## Knowing what is missing

| Option | For | Against |
|---|---|---|
| Print what this snapshot lacks | No state | The last restore looks as incomplete as the first. |
| One command that takes all snapshots | One answer | All files on one node, and the documented procedure breaks. |
| Record restores in the metadata log | One copy | Nodes of 0.1.0 cannot apply the entry, and a restore would need the metadata quorum. |
| A receipt file on each node, collected after each restore (chosen) | Any order, any node | A node that does not answer makes the table look incomplete. |

Receipts name the target's table id, so `TRUNCATE` and `DROP` void them. One is written before the first
row too, so that a failed restore shows as missing.

Covering the ring is not enough: two of four snapshots cover it at factor 3, but a range that only one of
them holds may lack QUORUM writes. Hence the states `quorum` and `complete`.

Backups are told apart by name. Comparing start times was rejected on paper: two backups in quick
succession overlap under any threshold. The default name differs on each node, so names that only one
node used count as one backup, and the report states the time of the oldest.

The exit status of `restore` stays 0 for an incomplete table, since a script that restores node after
node would otherwise stop at the first. `check-restore` is the command that fails.

## Incremental snapshots

None of the rejected options was built.

| Option | Against |
|---|---|
| Cells newer than the base | Misses backfills, `USING TIMESTAMP` and late repairs. |
| SSTables written since the base | Compaction rewrites all of them, and their files are recycled. |
| Partitions that differ, merged with the whole base | A row whose tombstone was purged in between returns. |
| Partitions that differ, and an index that selects the base's surviving ones (chosen) | Reads all data, and adds 16 bytes per partition to every snapshot. |
