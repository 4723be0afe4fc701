# Atomic partitions in snapshots and restores

## Problem

Release 0.3.0 read a large partition for a snapshot in parts, at different moments, and restored every partition as mutations of 16 KiB.
In a simulated cluster, a snapshot of a 3 MB partition under batches held two versions of one batch, and reads during the restore of a 400 KB
partition returned one of a batch's two rows. A restore that failed at a corrupt record left the first part of the partition for good.

## Decision

A snapshot reads a large partition again from a `PartitionSnapshot`, as repair does. The file format is unchanged.

A restore writes a partition of up to 1 MiB as one mutation. It sends a larger one in parts to one replica, which stages and installs it with
the code of [atomic repair](atomic-partition-copies.md). The other replicas then copy it from there.

| Option | Verdict |
|---|---|
| One mutation of any size | The commit log admits as little as 64 KiB, and a replica applies a mutation without yielding |
| Refuse reads of a table during a restore | It needs replicated state that outlives a crash, and stops the reads of a live table for hours |
| Stage on all replicas at once | It saves some comparisons. But each installation must mark the other replicas, in case the restore is interrupted, and those marks compare the partition anyway |
| Stage on one replica, then copy | Chosen: one new message |

Only the last option was built. The code that split a mutation further, and extended oversized range tombstones to shorter bounds, is deleted, because a
staged partition has no size limit.

## Traps

- An incremental snapshot omits the unchanged parts of a large partition. The files of a chain must therefore be merged by position, not restored one after another.
- In an old snapshot, a later part can have a newer partition tombstone, when the staged file already has its header. It is written after the rest. Such a snapshot holds no state that existed anyway.
- An archive of SSTables skips a corrupt partition after it has passed its first parts, so the reader now says where a partition ends.

## Costs

One restore of 30 MB into three two-core nodes, one run each on a busy shared machine (a development build against the release):

| Partition size | 0.3.0 | Now |
|---|---|---|
| 50 KB | 0.53 s | 0.53 s |
| 500 KB | 0.61 s | 0.31 s |
| 3 MB | 0.59 s | 1.66 s |

- A large partition needs replicas that can be sources of a repair, so its restore fails during a recovery or a topology change of its token, and below feature level 5.
- A restore keeps one record of each snapshot of a chain in memory, on each core.
- A snapshot reads the first 256 KiB of a large partition twice, and keeps its SSTables until it has read the partition.

## Snapshots of 0.1.0 and 0.2.0

These releases purged during a snapshot, and recorded no end time. If one replica's snapshot has a row and the other replicas purged its tombstone before they reached it,
no file has the tombstone, and the backup equals one in which only that replica had a write. No restore can tell the two apart.
`check-restore` said `unknown`, but the restore had already returned the row and exited with status 0. It now writes nothing without `--allow-purged-deletions`.

Refusing only the second snapshot of a range would be more precise, because one alone returns no row. But concurrent restores would have to agree on which is the second, and every
complete restore has one.
