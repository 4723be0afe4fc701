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
  formula of [hot-keys.md](hot-keys.md) gives for a capacity of 59,000. The design assumed that a congested core admits at its full capacity. But a delay rises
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
