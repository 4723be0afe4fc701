# Independent check of the safety mechanisms of 0.4.0

## Problem

The position file, waivers, strict voters, the purge time, timestamp floors, cluster identity, atomic large partitions, the move of
legacy keys and `migrate import` had been tested only by their authors, mostly in the simulation. This check was made by a reviewer who wrote none of them.

## Method

A new Python client recorded every request and reply, at about 400 a second, on three to six real processes. Each write has a unique timestamp, which is also its value.
The workload has puts, deletions, late writes below deletions, logged batches, long TTLs, schema changes, and batches on partitions of 0.4 and 1.2 MB.
The checker compares every read with the acknowledged writes and with the earlier quorum reads.

The faults were kills, reboots, pauses, partitions, old and empty disks, clones, swapped disks, joins, decommissions and clock steps. Most rollbacks left
one replica behind, and then made the holders of the lost writes unreachable. All runs used the `dev` build of `f2f723f1` or `35f0a805`, at load averages of 50 to 140 on 32 CPUs.

The checker reports planted faults: 407 stale reads after a false `confirm-disks`, 196 when reads were sent at `ONE`, and 1,064 partial batches when batches were split.
The first attempt at a false confirmation showed nothing, because a witness had observed the node after the image was taken. Such schedules test little, so later runs
mostly took the image after the witness had become unreachable.

## Results

| Check | Result |
|---|---|
| 14 runs with random faults: 424,449 writes and 885,395 reads. They include two datacenters, purges within seconds, and rolling upgrades from 0.3.0, also beside a dead node | No violation |
| Seven kinds of restarts on five nodes, from a moving pause to a reboot of the site | `QUORUM` worked again within 4.3 s |
| A move of 6,000 legacy keys under writes, with 20 faults | No row was lost or returned twice |
| An import from two Cassandra nodes under dual writes and faults, and then 3,000 late writes | The tables were equal |
| 151 scripts that reproduce the bugs of 0.2.0 | 149 hold. The others are a TTL that a delay restarts, and expired values that stay on disk |

## Findings

1. **A position file that a moved node has left behind verified an old disk.** A node moved beside a dead replica, and a true `confirm-disks` ended its wait. It later started
   on its first machine with the disk as it was at the move. With the dead replica back and the third cut off, 100 of 100 `QUORUM` reads were stale.
   The address fence is what voids such a file, and the confirmation skips it. Random schedules had missed this, because all witnesses were up during their moves.
   After [the fix](../design/position-file.md#a-file-that-is-left-behind), a return from another address or runtime directory causes no stale read. A return from another machine still does, and `confirm-disks` now asserts that there is none.
2. Two further upgrade runs showed a known issue: a late write revives a row whose tombstone was purged before the upgrade. The runs above send no such write.
3. If one of three voters loses its disk and another reboots, `QUORUM` needs `confirm-disks`, as documented. The emptied node refuses that command. Three runs ended early for this reason.
4. With a `DROP` or `TRUNCATE` every second or two, one rebuild of 55 MiB took 45 s and another had not ended after 120 s. The cause is unknown.

## Changed tests

Of the tests of 0.3.0, 238 had changed and 78 had no close successor. Three had lost a case that still applies, and have it again.
The larger effect was on tests that had **not** changed. The position file detects a rollback before any witness does, so process tests that only kill a node no longer
reach the witnesses. And `gc_grace_seconds = 0` alone no longer purges a tombstone, so a test that a purged row stays deleted can pass without a purge.
A new safety mechanism can hide the one that an old test was written for.

## Not checked

This workload did not cover separate machines, full or corrupt disks, backups, delayed schema statements, or large partitions before the end of an upgrade.
