# Two runs of all scenarios

Both used a quiet machine, its disk, and a quarter of the standard scale. Cells are late reads in percent, one figure per run. **The rates differ:**
the search for the maximum gave 160,000 operations/s for the first and 120,000 for the second, where 140,000 had 1.2% late reads and 1.7% late writes.
Whether the disk or the code lowered it was not established.

| Scenario | `44ab2ef` at 80,000 | `5fa3334` at 60,000 | `5fa3334` at 80,000 |
|---|---|---|---|
| Frozen node | 25 | 0.10 | 0.52 |
| The same, beside a stock driver | 47 | 0.10 | |
| Killed node | 0.47 | 0.17 | 0.48 |
| Rolling restart | 0.71 | 0.25 | 0.93 |
| Viral key | 6.5 | 1.1, 12, 27 | 0.58 |
| Spread key, without other load | 4.7 | 1.7, 2.4 | |
| Read flood, neighbours | 1.5 | 1.2, 11 | |
| Write flood, neighbours | 11 | 1.6, 4.4 | |
| Overload: share of the peak; recovery | 77%; over 4 s | 75%, 85%; 1 s | |
| Refresh | 12 | 0.66 | |
| Replacement; join | 11; 13 | 0.21; 0.23 | |
| Large partition | 11 | 0.41 | |
| Scan; wide users; dropped table | 0.31; 0.72; 0.95 | 0.80; 0.75; 0.99 | |

## Order

The first run used one cluster. Refresh, the write flood, overload, replacement and join followed the 1 GB partition, and their controls were
already 0.5 to 1.5% late. Another cluster overlapped the join, and a build the last two rows of six nodes.

The second loaded new data for each group:

1. Healthy, viral key, frozen node, read flood, the other node failures, connections, write flood, flush, refresh, overload.
2. The spread key, twice.
3. Replacement, join.
4. Six nodes.
5. Scan, repair, compaction, tombstones, wide users, dropped table, large partition.
6. The repetitions. The rolling restart and killed node at 80,000 and the third viral key followed this group's overload.

## Two regressions that a rehearsal found

Both came from the faster replay and from the hint that a replica is behind. Figures are from tmpfs at 80,000 operations/s.

| Version | Killed node | Rolling restart |
|---|---|---|
| Before those changes | 0.71 | 0.43 |
| With them | 2.2, 3.6, 8.1, and up to 5,599 reads shed | 2.0, 8.1 |
| A restarted node's duplicates neither mark its peers as behind nor are pipelined | 0.25 | 3.1, 0.68 |
| Also, the client ignores the hint while another replica is unavailable | | 0.92, 0.53, 0.97 |

Before the last change one node coordinated all requests: the first was still behind when the second stopped. Only the scenario tests that change.

## What still misses

None of these runs was profiled. The causes are inferred from their counters.

- **Viral key.** In two of four runs the rate limit started, and then admitted 18,000 of 60,000 reads/s until the event ended. That is what the
  formula of [hot-keys.md](../design/hot-keys.md) gives for a capacity of 59,000. The design assumed that a congested core admits at its full capacity. But a delay rises
  only while the core admits less than is offered, so a temporary slowdown makes the offered rate look like the capacity, and nothing measures it again.
  The earlier collapse is thus not fixed. The earlier trials had one false start, which recovered.
- **Read flood.** Rejections cost CPU time too. In the worse run 2.7% of all requests queued for over 2 ms, against 0.8%, so the limit left the core too little idle time.
- **Write flood.** The limit rose to 17,000 and 18,000 writes/s, more than all other writes together. In the first run 2.6% of syncs took over 2 ms, against 0.3% with the viral key.
- **Spread key.** The cores were 57% busy. Of all requests, 0.5 to 0.7% took over 2 ms in the server and 0.4% in its queue. The rest of the delay is in the sockets or the client.
- **Overload.** Throughput starts near 250,000 and settles near 175,000 within 10 s, with the cores 97% busy and compaction at 225 MB/s. The peak is measured
  over only 4 s. A run with 6 client threads instead of 12 gave 208,000, or 90%.
- **Scan and dropped table.** 3.3% and 6.3% of syncs took over 2 ms, and almost nothing queued for a core, which points to the shared disk. The scan's control was 2% late.
  The single late seconds of wide users and the large partition, and the repair's one stall, are unexplained.
- **Six nodes.** The frozen node costs nothing for 7 s, and misses around its replay. The slow link misses in its first 3 s.

## All runs of `5fa3334`

These are all runs of commit `5fa3334` on a quiet 32-core AMD EPYC virtual machine, at a quarter of the standard data and memory:
3 nodes x 2 cores, 256 MiB per core, 550,000 users, on one disk. Unless a row says otherwise, the rate is 60,000 operations/s, half of the
highest that passed a step of 5 s. That maximum varies with the disk, and has also been 160,000, so some rows are repeated at 80,000. Faults last
8 s, and the overload 60 s. No answer was wrong. Each name links to its plot.

| Scenario | Late reads before / during / after, % | Worst second, % | Late writes, % | Result |
|---|---|---|---|---|
| [`healthy`](scenarios/healthy.svg) | 0.17 / 0.12 / 0.02 | 0.3 | 0.29 | Met |
| [`viral-key`](scenarios/viral-key.svg): the key | - / 1.09 / - | 4.8 | 0.00 | **Missed**: late reads |
| Other keys of its core | 0.11 / 1.21 / 0.05 | 5.0 | 0.10 | **Missed**: late reads |
| All other keys | 0.13 / 0.08 / 0.03 | 0.4 | 0.08 | Met |
| [`viral-key`](scenarios/viral-key-run-2.svg), run 2: the key | - / 12.46 / - | 70.9 | 0.60 | **Missed**: late reads, worst second, errors: 47,542 |
| Other keys of its core | 0.16 / 3.07 / 0.06 | 5.0 | 0.35 | **Missed**: late reads |
| All other keys | 0.16 / 0.33 / 0.10 | 1.3 | 0.03 | Met |
| [`viral-key`](scenarios/viral-key-run-3.svg), run 3: the key | - / 27.30 / - | 70.2 | 1.46 | **Missed**: late reads, worst second, late writes, errors: 124,384 |
| Other keys of its core | 0.09 / 1.87 / 0.15 | 6.3 | 1.37 | **Missed**: late reads, worst second, late writes |
| All other keys | 0.13 / 0.27 / 0.13 | 0.7 | 0.72 | Met |
| [`viral-key`](scenarios/viral-key-80000.svg) at 80,000/s: the key | - / 0.58 / - | 2.1 | 0.12 | Met |
| Other keys of its core | 0.37 / 0.79 / 0.07 | 2.2 | 0.13 | Met |
| All other keys | 0.05 / 0.17 / 0.05 | 0.5 | 0.07 | Met |
| [`key-past-capacity-reads`](scenarios/key-past-capacity-reads.svg): other keys of its core | 0.04 / 1.22 / 0.00 | 5.4 | 0.28 | **Missed**: late reads, worst second |
| All other keys | 0.06 / 0.48 / 0.00 | 1.5 | 0.11 | Met |
| [`key-past-capacity-reads`](scenarios/key-past-capacity-reads-run-2.svg), run 2: other keys of its core | 0.32 / 11.36 / 0.20 | 18.3 | 1.69 | **Missed**: late reads, worst second, late writes |
| All other keys | 0.48 / 0.68 / 0.27 | 2.2 | 0.30 | Met |
| [`key-past-capacity-writes`](scenarios/key-past-capacity-writes.svg): other keys of its core | 0.14 / 1.56 / 0.13 | 3.5 | 0.62 | **Missed**: late reads |
| All other keys | 0.25 / 0.66 / 0.07 | 1.2 | 0.51 | Met |
| [`key-past-capacity-writes`](scenarios/key-past-capacity-writes-run-2.svg), run 2: other keys of its core | 0.13 / 4.36 / 0.70 | 10.5 | 0.70 | **Missed**: late reads, worst second |
| All other keys | 0.15 / 1.50 / 0.49 | 4.1 | 0.37 | **Missed**: late reads |
| [`overload`](scenarios/overload.svg) | 0.33 / 99.11 / 2.57 | 99.9 | 98.71 | **Missed**: % of peak throughput: 75.48 |
| [`overload`](scenarios/overload-run-2.svg), run 2 | 0.17 / 98.92 / 2.24 | 99.9 | 98.04 | Met |
| [`refresh`](scenarios/refresh.svg) | 0.08 / 0.66 / 0.32 | 1.6 | 1.04 | Met |
| [`connection-storm`](scenarios/connection-storm.svg) | 0.01 / 0.21 / 0.03 | 0.5 | 0.10 | Met |
| [`killed-node`](scenarios/killed-node.svg) | 0.10 / 0.17 / 0.24 | 0.7 | 0.20 | Met |
| [`killed-node`](scenarios/killed-node-80000.svg) at 80,000/s | 0.02 / 0.48 / 0.11 | 2.4 | 0.37 | Met |
| [`frozen-node`](scenarios/frozen-node.svg) | 0.09 / 0.10 / 0.00 | 0.5 | 0.07 | Met |
| [`frozen-node`](scenarios/frozen-node-80000.svg) at 80,000/s | 0.05 / 0.52 / 0.08 | 1.7 | 0.21 | Met |
| [`frozen-node-stock-driver`](scenarios/frozen-node-stock-driver.svg) | 0.02 / 0.10 / 0.14 | 0.5 | 0.06 | Met |
| [`slow-link`](scenarios/slow-link.svg) | 0.12 / 0.30 / 0.00 | 0.5 | 0.08 | Met |
| [`slow-disk`](scenarios/slow-disk.svg) | 0.06 / 0.16 / 0.01 | 0.7 | 0.07 | Met |
| [`rolling-restart`](scenarios/rolling-restart.svg) | 0.13 / 0.25 / 0.00 | 0.7 | 0.19 | Met |
| [`rolling-restart`](scenarios/rolling-restart-80000.svg) at 80,000/s | 0.37 / 0.93 / 0.10 | 2.8 | 0.94 | Met |
| [`replacement`](scenarios/replacement.svg) | 0.19 / 0.21 / 0.00 | 1.1 | 0.10 | Met |
| [`join`](scenarios/join.svg) | 0.02 / 0.23 / 0.31 | 2.5 | 0.26 | Met |
| [`flush`](scenarios/flush.svg) | 0.07 / 0.01 / 0.01 | 0.0 | 0.00 | Met |
| [`scan`](scenarios/scan.svg) | 1.99 / 0.80 / 0.03 | 5.5 | 1.28 | **Missed**: worst second, late writes |
| [`repair`](scenarios/repair.svg) | 0.10 / 0.10 / 0.02 | 0.6 | 0.12 | **Missed**: stalls over 1 ms: 1 |
| [`compaction`](scenarios/compaction.svg) | 0.18 / 0.07 / 0.22 | 0.3 | 0.22 | Met |
| [`tombstones`](scenarios/tombstones.svg) | 0.14 / 0.08 / 0.10 | 0.5 | 0.07 | Met |
| [`wide-users`](scenarios/wide-users.svg) | 0.09 / 0.75 / 0.25 | 5.4 | 1.44 | **Missed**: worst second, late writes |
| [`drop-table`](scenarios/drop-table.svg) | 0.85 / 0.99 / 0.34 | 10.4 | 2.11 | **Missed**: worst second, late writes |
| [`large-partition`](scenarios/large-partition.svg) | 0.17 / 0.41 / 0.05 | 8.3 | 0.78 | **Missed**: worst second |

- `key-past-capacity-*` offer 400,000 requests/s. No other key was rejected, and `top-partitions` named the key within 0.3 s.
- `overload`: 180,000 and 181,000 operations/s succeeded, which is 75% and 85% of the peak before each run. Latency recovered in 1 s.
  A node of 512 MiB reached 491 MiB of heap and 662 MiB of resident memory, which it does not return.
- `replacement` copied 3.1 GB in 62 s, and `join` 2.4 GB in 37 s.

### One key spread over 3 x 4 cores

600,000 reads/s, and no other load. No read failed.

| Scenario | Late reads before / during / after, % | Worst second, % | Late writes, % | Result |
|---|---|---|---|---|
| [`viral-key-spread`](scenarios/viral-key-spread.svg) | - / 1.67 / - | 3.6 | 0.26 | **Missed**: late reads |
| [`viral-key-spread`](scenarios/viral-key-spread-run-2.svg), run 2 | - / 2.38 / - | 4.7 | 0.77 | **Missed**: late reads |

### Six nodes

6 nodes x 2 cores of 128 MiB, at 90,000 operations/s, half of their maximum:

| Scenario | Late reads before / during / after, % | Worst second, % | Late writes, % | Result |
|---|---|---|---|---|
| [`healthy`](scenarios/six-nodes-healthy.svg) | 0.01 / 0.10 / 0.00 | 0.4 | 0.09 | Met |
| [`killed-node`](scenarios/six-nodes-killed-node.svg) | 0.26 / 0.37 / 0.56 | 1.8 | 0.58 | Met |
| [`frozen-node`](scenarios/six-nodes-frozen-node.svg) | 0.32 / 1.44 / 0.08 | 8.9 | 2.58 | **Missed**: late reads, worst second, late writes |
| [`slow-link`](scenarios/six-nodes-slow-link.svg) | 0.12 / 1.30 / 0.00 | 4.4 | 0.17 | **Missed**: late reads |
| [`slow-disk`](scenarios/six-nodes-slow-disk.svg) | 0.02 / 0.28 / 0.03 | 1.1 | 0.24 | Met |

With one node killed, the target is 234,000 operations/s. These steps of 5 s ran in order:

| Operations/s | 90,000 | 120,000 | 150,000 | 180,000 | 210,000 | 234,000 |
|---|---|---|---|---|---|---|
| Late reads, % | 3.87 | 0.09 | 1.13 | 0.06 | 0.34 | 0.07 |
| Late writes, % | 9.67 | 0.37 | 1.61 | 0.03 | 0.32 | 0.00 |

**The last step held, but that rate is not shown to be sustained.** A closed loop then reached 221,000 operations/s, with 72,000 disk reads/s,
and the healthy cluster had missed at 210,000 three minutes earlier.

### Replicas that differ

These two scenarios set `max_backlog_size` to 32M, so that a node's missed writes are not replayed. They ran only on tmpfs, with 20,000 to 30,000
users and 60,000 operations/s, on a busy machine and builds shortly before `5fa3334`.

| Scenario | Event | Late reads, % | Worst second, % | Result |
|---|---|---|---|---|
| `missed-writes` | A killed node returns, and is repaired automatically | 0.30, 0.29, 0.21 | 1.4, 2.4, 0.6 | Met; replicas are then identical |
| `missed-deletions` | A frozen node misses a million deletions in one partition, which is then read at ALL | 5.6, 9.4 | 22, 46 | **Missed**, with up to 9,129 other reads rejected. The answer is right, after 3 to 4 s |

### Outage

One node of three is cut off for 900 s under 37,500 writes/s and 60,000 reads/s, at full scale. The run takes about
30 minutes and 66 GiB of disk space:

```sh
scripts/scenarios.sh --rate 100000 --fill-s 60 --client-cpus 6-11 outage
```

**The backlog drains in time, but the targets for latency and refused writes are missed.** This is
[one run](scenarios/outage.svg) of `3042c79`, with all nodes on one disk, and builds and tests on the machine's other CPUs:

| Phase | Seconds | Late reads, % (target 1) | Worst second, % (5) | Late writes, % (1) | Disk traffic, MB/s | Mean disk read, ms |
|---|---|---|---|---|---|---|
| Healthy control | 10 | 0.40 | 1.1 | 0.31 | | |
| Cut | 900 | 0.69 | **16.1** | 0.60 | 680 | 0.22 |
| Replay (target 180 s) | 139 | **6.50** | **34.9** | **3.01** | 1,030 | 0.48 |
| The node compacts for 126 s, then serves reads | 136 | **4.47** | **19.9** | **4.27** | 1,130 | 0.56 |

- All 33.8 million missed writes were replayed once. The replicas were then identical without a repair, and no answer was wrong.
- The largest heap stayed between 1,439 and 1,614 MiB. Resident memory peaked at 2,218 MiB, for a budget of 2,048.
- **156 writes** and 180 reads were refused as overloaded, all in one second of the cut in which a survivor's threads lost their CPUs 14 times.
- Nine seconds of the cut had over 5% late reads. The worst was the first.

After the heal, half of the lookups miss the survivors' caches, and their disk also carries the returning node's log, flushes and
compaction. The survivors' cores are 85% busy during the replay. Nodes with a disk each have not been measured.
Two shorter runs used the same data, before and after that one. Neither refused a write:

| Cut | Data per core | Late reads before / during the event, % | Worst second, % | Replay | Result |
|---|---|---|---|---|---|
| 60 s | 6 GB | 0.36 / 0.25 | 3.0 | 11 s | Met |
| 90 s | About 8 GB | 2.15 / 4.42 | 34.1 | 15 s | **Missed**, as did its healthy control. A compilation shared the machine |

### A stock driver and a frozen node

`frozen-node-stock-driver` reads 100 times a second with the Python driver, with a timeout of 2 s.

| [Settings](../../docs/manual/overload.md#stock-drivers) | Failed reads | p99 |
|---|---|---|
| Default | 33.5% | timeout |
| One speculative execution after 1 ms | 0% | 4.1 ms |

## Misses of `6cdced7`

[docs/internals/failure-scenarios.md](../../docs/internals/failure-scenarios.md#last-results) has the run, at 126,000 operations/s. Late reads in percent, for each second from the start of the event:

| Scenario | Seconds |
|---|---|
| `killed-node` | 36, 2, then 0 for the other 13 |
| `rolling-restart` | 37, 0, 0, 1, 0, 7, 55, 0, 0, 0, 0, 1, 1, then 0 for the other 6 |

Both begin in the second in which a node stops. The guess, not checked, is that the survivors read its spans with cold caches and from several runs.
A frozen node, which followed the killed one and was the same node, had 0.9% in its worst second.

## Are the misses of a kill and a restart new?

Both held on `5fa3334` at half of today's rate, so the replica score and the new drain were suspected. One run each, in this order, at a
quarter of the data and 126,000 operations/s, each version with its own client:

| Late reads; worst second; refused requests | `8929cd8`, before both changes | `bd97e8c` |
|---|---|---|
| `killed-node` | 16.5%; 62%; 6,804 | 1.6%; 19%; 0 |
| `rolling-restart` | 49%; 100%; 219,704 | 41%; 99%; 121,807 |

So those two changes are not the cause. The older version's control seconds were already 2 to 4% late, and the newer version missed by
far less on another machine (5.4%). The untested guess is the shared disk: the survivors read a third of all keys from a cold cache and from
standby spans. A planned stop could hand its reads over gradually.

## Runs of `6cdced7` and `bd97e8c`

One run each of commit `6cdced7`, a build of 0.2.0, on a quiet 32-core AMD EPYC virtual machine with one disk: 3 nodes x 2 cores of 256 MiB with 550,000 users.
The rate was 126,000 operations/s, half of a rate that passed for 4 s. Faults and extra traffic lasted 8 s. No answer was wrong.

| Scenario | Late reads before / during / after, % | Worst second, % | Result |
|---|---|---|---|
| `viral-key`, 60,000 reads/s over 8 connections: the key | - / 0.03 / - | 0.2 | Held, and nothing was shed |
| The other keys of its core | 0.02 / 0.03 / 0.00 | 0.1 | Held |
| Over 128 connections, beside 14,064 operations/s: the key | - / 0.45 / - | 1.0 | Held, and nothing was shed |
| The other keys of its core | 0.27 / 0.40 / 0.41 | 1.4 | Held |
| `viral-key-spread`, 60,000 reads/s over 128 connections per core, no other load | - / 0.00 / - | 0.0 | Held |
| `frozen-node` | 0.01 / 0.25 / 0.02 | 0.9 | Held |
| `killed-node` | 0.00 / 2.60 / 0.79 | 36 | **Missed**, in the second of the kill. No request failed |
| `rolling-restart` | 0.03 / 5.37 / 0.05 | 55 | **Missed**, in three seconds of 19. 11,828 reads and 2,892 writes were refused as overloaded. A node started in 5.5 s |
| `compaction`, 38 s | 0.13 / 0.20 / 0.64 | 1.4 | Held. 0.24% of the slices took over 150 us, which **misses** the limit of 0.1% |
| `repair`, 45 s | 0.00 / 0.08 / 0.08 | 0.6 | Held. 0.18% of the slices took over 150 us, which **misses** it too |
| `outage` of only 20 s, at 97,500 operations/s | 0.00 / 0.19 / 0.09 | 2.2 | Held. 750,000 missed writes were replayed in 3.2 s, none was refused, and the replicas were then identical |

Beside builds and tests, [cuts of 30 to 60 s](../design/catch-up.md#short-outages-on-a-busy-machine) at a tenth of the data met all targets at half the outage's rate.
At its full rate one **missed** them: 3.9% late reads, 16,900 refused writes, and a drain 3 times as fast as the build-up instead of 5.

The misses have not been profiled. On `5fa3334`, `killed-node` and `rolling-restart` held at 60,000 and 80,000 operations/s.
`scan` was interrupted after 90 s, before it had finished, and gave no result.

One run each of `bd97e8c`, with the same settings on another such machine:

| Scenario | Result |
|---|---|
| `killed-node` | **Missed**: 1.6% late reads, 19% in the worst second. No request failed |
| `rolling-restart` | **Missed**: 41% late reads, and 121,807 requests refused as overloaded |
| `overload`, for only 8 s | Met: 137% of the peak that was measured just before it, on a cache that had filled for 10 s, and recovery in 1 s |
| `drop-table` | **Missed**: 3.3% late reads, 47% in the worst second |
| `large-partition` | **Aborted**: one of its own writes was refused as overloaded |
