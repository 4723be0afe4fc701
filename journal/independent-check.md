# Independent check of the guarantees

## Problem

The fault tests and the simulation were written beside the server, and share its assumptions. This
check was made by someone who wrote none of them, with a separate recorder and checker, and by reading
the code of tracked reads, catch-up, recovery, purging and the commit log.

## Promises

| Promise | Checked by | Result |
|---|---|---|
| A `QUORUM` write survives crashes and the loss of one disk | Killing all nodes and restarting all but one; destroying one of two copies | Held |
| A later `QUORUM` read returns it or a newer one | Every read and scan, also with `LIMIT`, reversed and paged | Held, but see 3 |
| `QUORUM` reads are monotonic | Every returned row raises its cell's minimum timestamp | Held |
| Any read returns only written values, and no write refused with `Unavailable` | Every returned row | Held |
| Deleted and expired rows do not return | Every read, with purging after seconds | Held, but see 3 |
| Replicas converge | `compare-replicas`, and equal scans at `ALL` and `ONE` after repair | Held |
| Too few replicas give an explicit error | 400 `QUORUM` requests with two of three nodes paused or killed | All failed explicitly |
| An empty, old or damaged disk catches up before it answers | The disk faults below | Held after fixes 1 and 2, but see 3 |
| Changes to one partition are isolated | Two rows that only batches write | See 4 |
| Topology changes keep the above | Join, decommission and removal, each with a kill | Held |

Not checked here: that syncs are issued (a killed process keeps its writes), full disks, I/O errors,
clock skew, schema changes, logged batches over several partitions, backups, and five replicas.

## Method

Three to five real processes with two cores each, three replicas, `purge_margin_s: 2`,
`gc_grace_seconds = 4` and `repair_interval_s: 10`. 24 threads use scylla-driver without retries on
1,500 partitions, three of which are chosen for 15% of the requests. They send puts, TTLs, batches,
deletes of rows, ranges and partitions, reads and scans, at `ONE`, `QUORUM` and `ALL`.

Faults: `SIGKILL`, `SIGTERM`, `SIGSTOP`; one-way and two-way partitions; an emptied disk, also during
a partition and with kills during its rebuild; a rollback of a disk, of one core, past a purge, and to
a copy taken during a rebuild; flipped, truncated, zeroed or removed log segments and SSTables; flipped
bytes in every other file; a dropped backlog. Before most disk faults one replica is stopped so that two
copies exist, and the other holder is down when the damaged node returns.

The checker detects ten violation kinds in handwritten histories, and reported findings 3 and 4 in
recorded ones.

| Commit | Runs | Operations | Fault scenarios | Violations |
|---|---:|---:|---:|---|
| Builds up to `1b7132d` | 7 | 1,648,117 | 74 | 7 cells (finding 3); one stuck recovery (5) |
| `b9a201e` | 3 | 745,899 | 40 | 1 read (finding 4) |
| `62a4aeb` without `790f920` | 2 | 214,845 | 11 | None |

Later commits were not checked.

## Findings

Reading the code found 1 and 2. Each was confirmed on real processes, and repeated at `b9a201e`.

1. **Damaged replicas discarded all data.** After a purge round, a damaged replica discarded its range
   as soon as its sources were up. One flipped log byte on each of three nodes left 0 of 200
   acknowledged rows, and a healthy status. The simulation damages only one node, so it could not see
   this. Fixed in `49b38f3`: the nodes refuse those reads until `accept-data-loss`, and then had all
   200 rows. The cost is that two damaged replicas of a range need an operator.
2. **A crash loop hid a rollback.** 34 starts without a witness evicted the boot that the witnesses
   knew. 44 of 200 rows were then missing at `QUORUM` with all nodes up. Fixed in `a5972cf`.
3. **Damage to the last second of the log passes for a torn write.** While the other holder is down,
   `QUORUM` reads miss those writes, deletes included; its return heals that. Fixed later by
   sector checksums; see [commit-log.md](commit-log.md).
4. **A batch on one partition can be visible in part.** One read at `ONE`, just after a partition
   healed, returned one of the two rows of a batch. Repair and read repair copy single rows, which is
   the probable cause. Fixed later for partitions of up to 256 KiB; see
   [repair-isolation.md](repair-isolation.md).
5. **A rebuild never finished after ring ranges were joined**, because the purge fence refused its
   rows. The build lacked `a365e02`; the same faults pass with it.

## The existing tests

Up to `b9a201e`, no limit, seed or workload in `tests/faults` or `tests/simulation` was loosened to
make a test pass. `68f7344` keeps the cluster healthy until a rolled-back node is verified. That
removes only the documented exception, and a timeout there now fails the seed, so it is as strict. The
two planted bugs that it removed have equivalents that remain.
