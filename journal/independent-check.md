# Independent check of the guarantees

## Problem

The fault tests and the simulation were written beside the server, and share its assumptions. This
check was made by a model that wrote none of them, with a separate client, recorder and checker, and by
reading the code of batched reads, the row cache, read repair, forwarding, log sectors and streaming.

## Promises

| Promise | Checked by | Result |
|---|---|---|
| A `QUORUM` write survives crashes, power loss and the loss of one disk | Stopping all nodes and restarting all but one; destroying one of two copies | Held |
| A later `QUORUM` read returns it or a newer one | Every read and scan, also with `LIMIT` or `GROUP BY`, reversed and paged | Held |
| `QUORUM` reads are monotonic | Every returned row raises its cell's minimum timestamp | Held |
| Any read returns only written values | Every byte and timestamp of every returned row | Held |
| An unavailable, shed or rate-limited write is applied nowhere | Every returned row | Held; see finding 1 |
| Deleted and expired rows do not return | Every read; one run purged after seconds | Held; see finding 2 |
| A batch on one partition is visible as a whole | Two rows that only batches write | Held |
| Replicas converge | `compare-replicas`, and equal scans at `ALL` and `ONE` after repair | Held |
| Too few replicas give an explicit error | Indirectly: a lowered level would give stale reads in a minority partition | Held |
| An empty, old or damaged disk catches up before it answers | The disk faults below | Held |
| Topology and core-count changes keep the above | The changes below | Held |

Not checked here: that syncs are issued (these machines keep `O_DIRECT` writes), full disks, I/O errors,
clock skew, schema changes, logged batches over several partitions, backups, five replicas, several
datacenters, partitions above about 50 KiB, and the C++ client's spreading of hot keys.

## Method

Three to six real processes with one to three cores, and three replicas. Four client processes speak
CQL without a driver, so nothing is retried. They pipeline bursts of up to 64 requests, so that reads
share a check, on 1,500 skewed keys and on new keys that are read before and after their first write.
They send puts, TTLs, batches, three kinds of deletes, reads and scans, at `ONE`, `QUORUM` and `ALL`. One
key gets bursts of 48 identical reads on every node, which are about 60% of all operations. Occasional
bursts of 7,000 or 20,000 requests cause shedding.

Local faults: `SIGKILL`, `SIGTERM`, `SIGSTOP`; one-way and two-way partitions; an emptied disk, also during
a partition and with kills during its rebuild; a rollback of a disk, of one core, and to a copy taken
during a rebuild; flipped, truncated or zeroed logs; flipped SSTables; two damaged replicas at once; new
core counts, also interrupted; two concurrent joins; a replacement with a join; a decommission while a
node is down; a removal. Before most disk faults one replica is stopped so that two copies exist, and the
other holder is down when the damaged node returns.

On five machines: power loss of one node and of all, a restart with another core count, a pause, a 2:3
partition, and the destruction of a machine while another was cut off. It was replaced with an empty
disk, and a further node lost power 4 s after its start.

| Commit | Where | Runs | Operations | Fault scenarios | Violations |
|---|---|---:|---:|---:|---|
| `6524d8a` | One machine | 2 | 2,456,135 | 20 | None |
| `ac7c474` | One machine | 3 | 3,413,113 | 23 | None, after the correction in finding 1 |
| `5d62c38` | One machine | 1 | 1,442,694 | 9 | None |
| `5d62c38` | Five machines | 1 | 2,034,496 | 6 | None |

Later commits were not run. The build was `dev`, with 128M or 256M per core, and locally without idle
polling and stall reports. Two runs lowered the cache size and `hot_key_rate`, and either the purge margin
or `max_queue_delay_ms`. The others used the defaults.

**The checker can fail.** It detects 13 violation kinds in handwritten histories. A server whose batched
reads ignore the checker's answer gave 157 stale, missing or resurrected rows in three partition
scenarios. Two pause scenarios did not expose that bug, so pauses alone are a weak test of tracked reads.

## Findings

No wrong answer was found. `docs/guarantees.md` lacked two exceptions that other pages state, and now has them.

1. **`Overloaded` has two meanings.** A shed write is applied nowhere, but one that met a full commit log
   queue may be applied, and only the message tells them apart. The checker first assumed the former for
   both, and reported 3,288 violations in one run. All disappeared when those writes counted as unknown.
2. **A deleted row can return** if an older write waits at a paused node for longer than
   `gc_grace_seconds` plus `purge_margin_s`, by default over 10 days. The simulation found this.

## Changes to existing tests

Every change from `6a54f21` to `c913b38` to an existing test, checker or injector in `tests/faults`,
`tests/simulation` and `tests/integration` was reviewed. No history checker changed. Three changes narrow
a test, each to a documented limit of the product, so these are **not** as strict as before:

| Change | What is no longer tested | Verdict |
|---|---|---|
| With fast purging, requests that wait over 1 s at a paused node are dropped (`df33cc7`, `6be9fc8`, `1159c6a`) | Finding 2. Seeds failed, and the promise was narrowed rather than the server changed. | Acceptable: the server cannot tell such a write from a backfill. Other seeds still deliver them. |
| 20,000 pipelined requests run with `max_queue_delay_ms: 0` (`022b866`) | That the defaults answer them all without an error | Acceptable: shedding is intended, and `NodeTest.LongQueueIsRejected*` covers it. |
| Random corruption skips marker files and unused log sectors | Damage to unused sectors | Acceptable: markers are empty, and the old injector skipped unused space too. |

The others are as strict or stricter. Disk losses now hit any node and several at once. Waiting for a lost
vote to be replaced limits only those new cases. A rollback that is never verified now fails a seed with
topology changes too, although that wait grew from 60 to 120 simulated seconds. Seeds must also end all
rebuilds, complete a schema change and reach the coverage probes. No planted bug was removed.

## An earlier check

It recorded 2,608,861 operations in 125 fault scenarios, up to `62a4aeb`, and found:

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
