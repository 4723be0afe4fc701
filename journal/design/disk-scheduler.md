# One disk scheduler and one backlog curve

## Problem

Eight kinds of background work each slept on a byte rate of its own, per core, fitted to six cores on one disk. A 32-core node
could compact at 8 GiB/s. On disks capped at 100 MiB/s, a compaction raised read p99 from 9 to 41 ms. None of it ran in the
simulator, whose clock stood still while a core worked and whose disk served any number of requests at once.

## Options

| Option | Verdict |
|---|---|
| Calibrate IOPS and bandwidth, then use a token bucket | Not built: the result is wrong once the device is shared or throttled |
| A token bucket in cost per second, steered by latency | Not built: it needs an initial rate and a floor, and both are absolute rates |
| Limit the mean cost in flight, steered by latency | Chosen. The rate is the allowance divided by the latency, so it falls on a slow device before the controller reacts, and the limits have no unit |
| Give the whole budget to whichever class has work | Not built: compaction would run in bursts at the latency target. Instead the curve runs from the budget at a backlog of 0 to the old queue depth at 1, so a full backlog ignores the controller and cannot starve |

A request costs `bytes + 16 KiB`. That is `1 / IOPS + bytes / bandwidth` with only their ratio fixed: it is 23 KB on the test machine.

## Simulated results

`DiskSchedulerTest`: a FIFO device of 100,000 operations/s and 2,000 MiB/s, open-loop reads, and background work that takes all it may.
Late is over 1.5 ms. These are deterministic.

| Case | Late reads | Background |
|---|---|---|
| No foreground, one core | | 1,595 MiB/s |
| 32 cores, 16,000 reads/s | 0.00% | 1,206 MiB/s |
| The same from 0.2 s after throttling to a quarter; the reads use 77% | 0.00% | 43 MiB/s |
| 4 s after the throttling ends | 0.00% | 1,197 MiB/s |
| Six nodes of 4 cores on the throttled device | 0.32% | 91 MiB/s |
| A device of 100 MiB/s, where one unit takes 1.45 ms | 2.7% | 5 MiB/s |
| Reads overload the throttled device; backlog 1, and 0 | 100% | 283 and 3 MiB/s |

With the budget fixed at its ceiling, the two quarter-speed cases have 99.8% and 63% late reads.

## Scenarios

Version 0.1.0 (release build) against this one (`dev` build), alternating, on 3 nodes of one core with 128 MiB and 40,000 users, while other CPUs
were compiling. The new version also has compaction by read role and paced syncs, so this is not the scheduler's gain alone.

| Scenario, operations/s | Late reads, old | Late reads, new | Duration, old; new |
|---|---|---|---|
| `compaction --disk-mib-s 40`, 3,000 | 17.0, 10.4, 4.8% | 0.66, 0.41, 0.25% | 7, 7, 7 s; 11, 7, 7 s |
| The same: read p99 of the median second | 56, 48, 16 ms | 0.89, 0.74, 0.59 ms | |
| `outage --disk-mib-s 40`, 8 s, 12,000 | 2.8, 60*, 5.9% | 0.78, 0.09, 0.83% | Catch-up: 2.1, 3.1, 5.2 s; 2.1, 3.1, 3.1 s |
| `join`, 3,000 | 0.36, 10.5*, 0.01% | 12.6*, 0.47, 2.2*% | Copy: 6.3, 6.8, 6.1 s; 5.3, 3.5, 5.4 s |

In the runs marked * the control was as late as the event, so the join shows nothing about latency. Writes over 10 ms were 1.1 to 3.4% in the new
version, against 0.1 to 2.6% in the old one's runs that were not disturbed; syncs that wait up to 6 ms are the probable cause. Full scale, the benchmark's
maximum rate, and a disk with 32 real cores were not compared.

## What went wrong

- **A floor of 1/32 for the device.** Beside compilers, the latency never met the target, and a requested compaction ran at about 2 MB/s
  per core. The floor is now 1/16, grows beyond 16 classes, and a caller that waits reports a backlog. On the slowest device above,
  the higher floor raised late reads from 1.0 to 2.2%.
- **Convoys.** At the floor, 32 cores each waited exactly 100 ms, so requests that had queued together stayed together: 4.0% late reads
  at 40 MiB/s. The floor was the wrong guess. With jitter it is 0.00% at 43 MiB/s.
- **A faster replay shortened the time that a replica stays behind**, which is a multiple of the replay's duration. It is now 10, not 4.
- **A rebuild that took over 120 s**, in 1 of 4,000 seeds, once yield checks cost time. It scanned all buckets of the empty cache for each of
  hundreds of spans, with a check for each bucket. Empty buckets are now skipped.

## Constants

| Removed | Added |
|---|---|
| Compaction: 256 MiB/s, the ratio 0.9, 5 doublings, the fractions 0.25 and 0.3, the pacing unit, 3 of its share formula | The curve's 50 shares (moved), and five backlogs: replay, streaming, and three callers that wait |
| File freeing: 4 and 32 MiB/s, 60 s, 10 ms. Log freeing: 4 MiB/s | Target: 1 ms, twice that for writes, 0.5% |
| Replay: 18 MiB/s, 50 ms. Streaming, repair and snapshots: 16 MiB/s each | Controller: 20 ms, a gain of 0.02, the floors 1/16 and 1/256, the ceiling 1/8 |
| Read repair: 1 MiB/s, 16 KiB | Pacing: a burst of 10 ms, a wait of 100 ms, smoothing over 32 |
| Flush: 2 share limits. The default of 100 shares | Read repair: 1/1024 of the disk's time. Replay is charged twice its bytes; a stream's batch is urgent after a quarter of its timeout |

That is 24 removed, nine of them byte rates, and 20 added, none a byte rate. The unit of 128 KiB, its overhead, the depth of a full backlog and
the limit of 32 foreground reads per core are the old ones, from the starvation measurements in `compaction.md`; they were not measured again.

## ext4 with a journal

A direct write updates the file's timestamps in a journal transaction, and waits for a running commit even when io_uring asks it not to block.
On a loop device, with a second thread creating and syncing files, 3,000 synced writes, three alternating runs on a busy machine:

| | Submissions that slept | Submission p99 | Write p50 |
|---|---|---|---|
| Inline | 123, 77, 75 | 4.0, 3.8, 3.3 ms | 2.5, 1.5, 2.4 ms |
| `IOSQE_ASYNC` | 0, 0, 0 | 0.05, 0.09, 0.22 ms | 2.0, 3.1, 3.0 ms |

A kernel worker costs a wake-up, so it is used only where sysfs shows an ext4 journal.

## Work that somebody waits for

Repairs and snapshots first reported no backlog. On a disk that other processes kept slow, the budget stayed at its floor, and a node
that rebuilt after a rollback compared 0.9 MB/s per core while it was out of service. The initiator now sends a backlog with each repair
request, and only automatic repairs and comparisons after a copy have none.

`BusyDeviceTest` repeats this in the simulator: another user occupies the device for 4 ms of every 6, which keeps the budget at its floor.

| Seconds for 6 MiB | Without foreground reads | With them | With them, and no backlog reported |
|---|---|---|---|
| Requested repair of one table | 0.98 | 1.02 | 5.13 |
| Snapshot | 0.49 | 0.53 | 4.38 |
| Rebuild after a rollback | 1.95 | 2.03 | 11.01 |

The first version passed without the backlog for two of the three. It took the snapshot in the `system` class, which is not paced,
and it repaired all tables, where the syncs of the purge rounds took 5.5 of 6.5 s.

## The depth of foreground reads

Twelve nodes on one device collapsed at 24,000 operations/s per core, in version 0.1.0 too, and did not recover. Each core had its 32 reads in
flight, 384 in all for 256 tags, and a log sync took 10 ms. `fio` shows that this device loses throughput in a deep queue:

| Reads of 8 KiB in flight | 12 | 24 | 48 | 384 |
|---|---|---|---|---|
| Reads/s | 71,000 | 100,000 | 129,000 | 93,000 |
| p99, ms | 0.3 | 0.4 | 0.6 | 9.4 |

No fixed depth suits both a shared device and a slow remote one, so it now follows the mean latency. In the simulator, with twelve
overloading nodes, another request waits under 2 ms instead of about 4.6 (calculated), and the device stays saturated.

- **Additive increase and multiplicative decrease** ratcheted back to 3.8 ms. The core with the lowest target was starved, took the
  queue for the device's own latency, and then starved the next. Adding one in every period gives each core a stable depth.
- **A base latency that only drifts upward** left a device that had become 60 times slower at 886 of 4,000 reads/s. It is now reset at the least depth.

Wrong guess: that the depth alone would end the collapse. With it, but without the [replica score](replica-score.md), twelve real nodes
still did not recover from a burst (59% and 90% late reads). Its gain by itself on a real device has not been measured.

## Backlogs on many cores

Only the lower end of the curve was shared by the cores. Its upper end was 2 units for each class and core, so 32 cores with a full backlog
kept 64 units in the device. Nodes of one or two cores cannot show that.

| Option | Verdict |
|---|---|
| Divide 8 units by the number of active classes | Not built: one urgent class would get a sixty-fourth beside classes that hardly use their part |
| A fixed limit of 8 units on the measured total | Not built: a device with a latency of 2.25 ms would transfer 450 MiB/s (calculated), although a deeper queue delays nobody there |
| Steer the upper end by the same late fraction as the budget, but never lower it while the measured total is under 8 units | Chosen. It adds no signal, and changes nothing on a node with a few cores |

`DiskSchedulerTest`, 32 cores, deterministic. The limit was not measured on a real device.

| Case | Late reads, before; after | Background MiB/s, before; after |
|---|---|---|
| 16,000 reads/s, backlog 0.8 | 99.1%; 0.17% | 1,394; 1,376 |
| The same, backlog 1 | 100%; 0.37% | 1,395; 1,380 |
| A fast device with a latency of 2 to 2.5 ms, backlog 1 | | 3,664; 3,664 |

The upper end starts at 2 and falls at the next adjustment, so backlogs that begin on all cores at once still delay reads for one or two periods of 20 ms.
