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

Write p99 was higher in every pair, mostly by far more than the interval, and the budget is 10 ms. The
default is therefore 0. The effect on `bid-lookup`, where disk operations matter most, was not measured.
