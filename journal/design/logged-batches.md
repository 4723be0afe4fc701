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
- A replayed mutation keeps its creation time, and is admitted like a catch-up replay.
- A batch has a row in each of its keyspaces. With a single row, dropping that keyspace left the
  batch partial in the others.
- The coordinator first reads an empty partition of each batch log, only so that a quorum checks its schema. Checking
  the record's write was not enough: a stale replica stored the record, catch-up spread it, and the replay skipped the
  part of the dropped table, in 8 of 100 seeds of `table_change`. Deleting a refused record would race with its replay.
  The read costs one round trip without a sync.

## Batches and purging

The first version replayed a mutation as a client's write, so any purge round on one of its replicas
fenced it, even a round that failed. It was then rewritten as a new write within `gc_grace_seconds`,
and discarded after that and a day. With `gc_grace_seconds = 0`, two of five nodes down and a repair,
31 of 31 timed-out batches stayed partial.

| Option | Outcome |
|---|---|
| Replay as a new write | Resurrects rows whose later tombstones were purged. |
| Hold the horizon at the oldest record that a quorum of each bucket has | Tolerates a dead node. But a record that only that node has surfaces later, and cannot be told from one whose mutations were partly applied, unless its abort is agreed by a further protocol. Not built. |
| Hold the horizon at the oldest record of all replicas | The record's time is its coordinator's, so a fast clock defeats it. Not built. |
| Fence all replicas of the batch logs, read them at `ALL`, and replay every record before the round's repair (chosen) | Needs no new message or file, so replicas of earlier releases take part. One dead node [delays purging everywhere](../bugs/purging/down-node-stops-purging.md), which costs disk space only. |

- The leader first fetches the newest metadata, or a leader that was paused could miss a new batch log.
- The fallback for rounds of earlier releases asks the replicas for their fence. It used to infer the
  fence from any replica failure, so a disk that was full for a day could discard a mutation.

## The first batches from a slow clock

The replicas of a batch log that was created after the last round have not been fenced together, so they may store a batch
that some of its ranges refuse. With two of five clocks 30 days behind, the fallback dropped 12 of 100 mutations of each batch.

| Option | Outcome |
|---|---|
| Fetch the fences of all target replicas before storing | A paused replica delays the batch, and one that is down may have the highest fence. Not built. |
| Fence all nodes in every round | One dead node would stop purging in clusters without batches. Not built. |
| Mark the records of an upgraded cluster, and always apply those | Relies on a claim in the record instead of on what was purged. Not built. |
| Apply the mutation if the range's horizon is from before the batch log (chosen) | Every purged tombstone then precedes the batch, which is an ordinary write with an old timestamp. |

The horizon's table id limit tells that, provided that it is taken when the batches are settled: a round whose settling
fails keeps the earlier limit. A new log is read whole, since its rows may be older than the last settled time.

By itself this resurrected 69 rows through a first batch that had waited at a paused node, and so was really old. The
coordinator therefore refuses a batch that is older than the margin by its own clock.

A round of 0.1.0 has no such remedy. Once it has purged tombstones that are newer than the batch, nothing tells whether
a mutation would resurrect a row, and all replicas of a range may run that version.

## A record on a superseded disk

One of about 39,000 simulation seeds left two of a batch's three rows. The coordinator had stored the record only on its own disk when a
copy of its data directory replaced it. Rounds read the batch logs from the copy and passed the batch in some ranges. Then the original
returned, the record spread, and the replay discarded the mutations of those ranges only.

Such a record never reached a quorum, so nothing of its batch is applied. These options were compared by reasoning:

| Option | Outcome |
|---|---|
| A node that was rolled back drops its batch log and that part of its backlog | Closes the case, but the backlog may be sent before the rollback is known, and it may hold the last copy of a begun batch. Not built. |
| Each settling writes a range tombstone to all buckets | 256 writes for each log, and a row's time may be later than its batch's. Not built. |
| Drop a batch that any range has passed | A round of 0.1.0 passes batches that have begun and can be completed. Not built. |
| Check the fences of all mutations first, and drop the batch if one would be discarded (chosen) | No new message. One replica of each range must answer, and none is asked unless the local write fence is past the batch. |

`RecordOnADiskThatReturnsAfterSomeRoundsIsAppliedNowhere` finds 342 rows of partial batches without the check, and none with it.
The check also [stops the rounds](../bugs/batches/batch-on-returning-disk.md) that missed the record.
