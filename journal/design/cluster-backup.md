# Cluster backups

## Problem

A backup needed one snapshot command for each node, free disk space for a full copy, a separate tool to move the files, and a check that all of them were restored.
It stored each row once for each replica, and no roles.

## Decision

`widecore backup` reads equal segments of the ring at `QUORUM`, and writes them straight to the location. [The internals](../../docs/internals/cluster-backup.md) describe it.

| Option | Verdict |
|---|---|
| Upload the snapshot of each node | It needs local space and three copies, and cannot complete beside a dead node |
| Upload SSTables | It would be incremental until a compaction. It also stores three copies, and ties a backup to the storage format |
| Scan at `QUORUM` | Chosen: one copy, and any node can repeat a segment. Each backup is full, and reads two replicas |

Only the last option was built. libcurl signs the S3 requests, which avoids the AWS SDK. It blocks, so each core has a transfer thread.
Objects have about 4 MiB, so no multipart upload is needed.

A restore reuses `PartitionRestorer` and the purge checks of snapshots.

## Measurements

A development build on three one-core nodes, one run each. The machine had a load average of about 180, so the times are only rough. S3 is SeaweedFS on the same machine.

| Input | Location | `create` | `verify` | `restore` |
|---|---|---:|---:|---:|
| 2,000 partitions, 8 MB | S3 | 13.8 s, as the first use of the S3 server, with 0.4 s of CPU time in the nodes | 0.2 s | 0.3 s |
| 40,000 partitions, 162 MB | Directory | 2.5 s | 0.3 s | 3.1 s |
| The same | S3 | 3.6 s | 0.6 s | 3.6 s |
| 300 tables of one row | S3 | 17.5 s | | 13.5 s |

The benchmark took 7.8 s to load the 40,000 partitions. Beside 5,000 operations per second, their backup took 4.9 s, and no lookup failed or was wrong.

Not measured: the effect on the 99th percentile on a quiet machine, data that exceeds the memory, and Amazon S3.

## Open work

- Incremental backups, and a command that deletes a backup.
- The credentials of instance roles.
- Service levels are not saved.
- A small table with data has at least eight segments, and each job opens a connection. That dominates a backup of many small tables.
- Tests of transfers over HTTPS, and of listings with over 1,000 backups.
