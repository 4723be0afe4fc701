# Commit log

## Telling a torn tail from damage

Recovery has to discard a torn write silently, and must never discard synced data silently.

| Option | Verdict |
|---|---|
| A header for each segment, rewritten on reuse | One more sync for each segment, and a damaged header hides all of it |
| Several writes in flight | Lower latency, but a valid batch may then follow a torn one, so a gap proves nothing |
| One write in flight, and consecutive record numbers in each batch | Chosen |

With consecutive numbers, old batches in a reused segment need no erasure, since their numbers are
lower, and a missing file, a truncated one and a flipped bit all appear as the same gap. Each batch
carries the segment's random id, so a stored value cannot imitate one.

After SIGKILL, the last write may be readable and not yet durable. Replaying it and appending after it
would turn a later power loss into a false gap, so recovery syncs each segment that it replays.

## Damage to the last batch

A gap needs a later batch. Damage to the last one passed for a torn write, and an independent check got
stale `QUORUM` reads from it while the other holder was down.

| Option | Verdict |
|---|---|
| A commit record after each batch | A second sync for each write, or a window without it |
| Treat every invalid tail as a loss | After a real torn write the node would wait for all replicas, and not serve while one is dead |
| Checksums of the sectors in the batch header | A wrong sector of a reused segment may be old or damaged; the header cannot tell |
| Each sector checksums itself, from the segment's creation on | Chosen |

A torn write leaves each sector old or new, and both are valid. The cost is 0.8% of the log's space, one
copy of each batch, and a second CRC. The checksum includes the sector's address, so zeros are damage
too, and a copying tool finds no holes to make. Marker files cover a removed or truncated segment; a
list in one file was rejected because it cannot be replaced on a full disk. What remains undetectable
locally is a sector that returns to its exact earlier contents, which is a rollback.

## How long to batch syncs

Without a timer, each core syncs about 3,000 times a second at moderate load, which on the standard
cluster is 18,000 of the disk's 120,000 operations. `bid-lookup-cached`, 50,000 users, 120,000
operations/s, runs of 7 s on new clusters, with the first two settings alternating:

| `min_sync_interval_us` | Syncs/s per core | CPU per operation, us | Late reads, % | Write p99, ms |
|---|---|---|---|---|
| 0 | 3,010, 2,950, 3,280 | 43.1, 42.7, 42.5 | 0.04, 0.02, 0.01 | 6.6, 7.1, 5.8 |
| 1,000 | 840, 810, 830 | 41.8, 39.9, 39.0 | 0.08, 0.81, 0.07 | 8.9, 58.7, 7.9 |
| 500 (one run) | 2,020 | 38.9 | 0.05 | 10.2 |
| 2,000 (one run) | 460 | 39.4 | 0.15 | 17.3 |

The disk was shared with compilers, so the tails are noisy. Batching costs reads too: replicas show a
write at more different times, and read mismatches rose from about 140 to about 290 per run at 1,000 us.
The gain in CPU is 3 to 8%.

500 us looked like a compromise and was the default briefly. Three more alternating pairs, on a machine
with a load average near 100, did not support that:

| `min_sync_interval_us` | Syncs/s per core | CPU per operation, us | Late reads, % | Write p99, ms |
|---|---|---|---|---|
| 0 | 3,110, 2,370, 2,820 | 42.3, 36.2, 41.5 | 0.6, 35, 0.5 | 3.5, 17.3, 4.6 |
| 500 | 1,820, 1,890, 1,340 | 39.7, 40.6, 41.0 | 0.4, 3.0, 12.4 | 7.9, 18.4, 15.2 |

Write p99 was higher in every pair, mostly by far more than the interval, and the budget is 10 ms, so the
default was 0 at first. A later rule spaced the syncs of a busy core by 0.5 to 2 ms, according to its load and
to a rate of disk reads that was fitted to one machine. Neither did anything at 2,344 operations/s per core,
where almost every record of 144 bytes was padded to 4 KiB.

## Pacing at every load

| Option | Verdict |
|---|---|
| Pad to 512 bytes | The test disk has 512-byte logical and 4 KiB physical sectors, so it would rewrite acknowledged data, and flash maps 4 KiB units anyway. It saves no sync. Not built |
| A timer from the first record or the last sync | The replicas' phases drift apart, and a read mismatches for as long as they differ. Not built |
| Sync at multiples of the interval on the wall clock | Chosen. Mismatches stay as rare as without pacing |
| Sync whenever a read meets an unsynced write | Such a read is classic but does not wait. Their rate, up to 1,700/s per core below, would end the pacing. Only reads that wait expedite a sync. Not built |
| Pace while batches are large | A client with 100 writes in flight has large batches, and would get 100 writes per interval. Not built |
| Pace while records arrive in both halves of an interval | Chosen. Closed-loop clients send right after a sync |

Without pacing both kinds of client arrive evenly, so a core has to probe. If one replica probed alone, the other
two would form the quorum, the client would not slow down, and that replica would pace forever; so the probes
are on the wall clock too. That was not enough: under a closed-loop client with 100 writes in flight, single cores passed a probe by
chance and kept pacing. So an interval also counts as uneven if the peers completed a write in its first half. The measurements
below precede that rule.

Closed-loop `ingest` on a very busy machine, runs of 2 s, in writes/s without and with pacing: 1,432 and 1,398 against 1,378 and
1,208 with one in flight, before that rule; with it, 12,200 against 13,900 and 17,700 with 16, and 75,700 against 55,800 and 63,300
with 100. Runs without pacing varied by a factor of two, so a loss of a quarter with 100 in flight is neither shown nor excluded.

The first version counted each empty interval as uneven, with a weight of 1/4. On a machine that stalled for 20 ms
it stopped pacing after each stall, and wrote 10 bytes per byte.

Quiet machine, 3 nodes x 2 cores, three alternating runs of 4 s; the old rule, then pacing. `bid-lookup-cached` has 50,000
users, and `bid-lookup` 140,000 with 128 MiB per core. The host delayed the runs marked * by about 40 CPU-seconds.

| Operations/s per core | Log bytes per record byte | Classic reads, % | Mismatches, % | Read p99, ms | Write p99, ms | CPU per operation, us |
|---|---|---|---|---|---|---|
| 2,344, cached | 24.6, 26.8, 26.9 | 0.04, 0.03, 0.03 | 0.002, 0, 0.001 | 0.28, 0.26, 0.25 | 0.8, 0.9, 0.8 | 93, 89, 86 |
| paced | 4.1, 4.1, 4.1 | 0.16, 0.11, 0.12 | 0.009*, 0.001, 0.001 | 2.88*, 0.26, 0.27 | 10.5*, 6.6, 6.7 | 116*, 77, 77 |
| 23,300, cached | 7.8, 8.3, 9.3 | 0.59, 0.56, 0.53 | 0.045, 0.043, 0.037 | 0.75, 0.77, 0.62 | 1.8, 1.7, 1.4 | 25.4, 26.4, 24.7 |
| paced | 1.5, 1.5, 1.5 | 1.24, 1.24, 1.23 | 0.042, 0.043, 0.037 | 0.59, 0.54, 0.51 | 4.0, 3.9, 3.9 | 23.3, 22.8, 22.8 |
| 60,000, cached | 2.4, 2.4, 2.6 | 1.9, 1.9, 1.8 | 0.17, 0.16, 0.17 | 1.34, 1.38, 1.28 | 2.4, 2.6, 2.5 | 12.5, 12.7, 12.0 |
| paced | 1.2, 1.2, 1.2 | 3.4, 3.4, 3.5 | 0.17, 0.18, 0.17 | 1.34, 1.05, 1.21 | 4.7, 4.6, 4.7 | 11.8, 11.3, 11.5 |
| 25,000, from disk | 1.5*, 2.0, 2.1 | 1.35*, 0.54, 0.51 | 0.17*, 0.08, 0.07 | 5.5*, 0.97, 0.92 | 24.6*, 3.3, 2.6 | 31.0*, 27.9, 26.7 |
| paced | 1.5, 1.5, 1.5 | 0.77, 0.80, 0.77 | 0.04, 0.04, 0.04 | 0.83, 0.97, 0.80 | 4.3, 4.7, 4.3 | 26.6, 27.3, 26.4 |

At 2,344 per core that is 0.14 syncs per write instead of 0.9, and about 7 bytes per byte of an 85-byte row. Each sync
writes one block, so only a longer interval lowers it: 4 bytes would need 10 ms, the whole budget. All nodes shared one
clock; clocks that differ by a millisecond would add that much to the time in which replicas mismatch.
