# Logged batches

## Problem

CQL promises that a logged batch over several partitions is applied completely or not at all, and
most drivers build logged batches by default. Treating one as unlogged is silently wrong:
`UnloggedBatchCanBePartlyApplied` cuts the coordinator's power during a batch of 600 partitions and
finds a part of the rows. The first version therefore refused such batches.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| One commit log record on the coordinator, replayed by catch-up | A coordinator that loses its disk leaves a part of the batch. |
| A separate store on two other nodes, as in Cassandra | Needs its own messages, recovery, repair and handling of topology changes. |
| A hidden table with one partition per batch, scanned locally | Every scan reads the tombstones of all batches since the last purge. |
| A hidden table of 256 partitions, with rows in order of time | Chosen. |

The table is an ordinary one, so durability, catch-up, repair, recovery and purging needed no change.
It is created by the first batch that needs it, so other keyspaces pay nothing. Every 5 s, each
replica of a bucket reads at `QUORUM` the slice from a minute before its last complete pass. Every
10 minutes, and after a topology change, it reads the whole bucket, which finds rows from a
coordinator with a slow clock.

## Details that correctness needs

- The record may be deleted only when no single failure can lose a mutation. At `ONE` that is not
  so. Leaving those records to the replay would write every batch of the drivers' default level
  twice, so the level is raised to a quorum instead. The record needs a quorum anyway.
- A record that reached one replica may be found later. The blocking read repair copies it to a
  quorum before the first mutation is replayed, so a replay that has begun always ends.
- A replayed mutation keeps its creation time, so that the purge fence can refuse it. If it is
  refused within `gc_grace_seconds`, no later tombstone has been purged yet, and it is written as a
  new mutation at `ALL`; at a lower level its own tombstones would count as repaired when they are
  not. After that period, and at least a day, it is discarded with a warning: resurrecting deleted
  rows would be worse.
