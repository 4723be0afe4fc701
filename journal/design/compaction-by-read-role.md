# Compaction by read role

## Problem

The [rolling merge](compaction.md) rewrote all data whenever the resident runs filled: 20 bytes per flushed byte at
4.7 times memory, and 71 at 18 times. A core reads only the third of its keys for which it is preferred, but the
preferred replica came from a token's low bits, so every block mixed both kinds.

## Design

Each range is cut into one contiguous part for each replica. That is even on any ring, also one of version 0.1.0, and
needs no new token. A histogram of cache misses gives each span a role, and compaction treats the two roles of a table as
two trees with a common base run. A run could already use parts of files, so no format changed: a flush writes one file for
each role, and its run lists their spans alternately. One file for both was rejected on paper: resident chunks have 124 KiB,
and 72 ends in each of a dozen runs would waste most of a small budget.

## The alternative

868e493 keeps one middle run on disk for all data, and 232caa6 removes it.

Simulated disk, the fixture of `read_role_test.cc`: a budget of 4 MiB, 10 ranges, uniform overwrites of 100-byte rows, and 5% of the
lookups outside the preferred spans. Flushes of 0.3 times the data come first, and those of the next 0.5 are counted. That is two
passes of the slowest merge at ratio 8, and one and a half at ratio 6. The runs are deterministic.

| Data over memory | Design | Bytes per flushed byte | Reads per miss | The same for a failed peer's keys, at first | Disk over data, peak |
|---|---|---|---|---|---|
| 17 | Middle run for all | 11.6 | 1.85 | 1.86 | 1.10 |
| 17 | By role, standby ratio 8, merge from 80% of the budget | 12.4 | 1.01 | 2.26 | 1.11 |
| 17 | **Ratio 6, from 85%** | 10.9 | 1.01 | 2.34 | 1.12 |
| 17 | Ratio 5, from 88% | 10.1 | 1.01 | 2.72 | 1.13 |
| 17 | Ratio 4, from 88% | 9.7 | 1.02 | 2.97 | 1.13 |
| 17 | Ratio 6, all tokens read: the write budget grants 53% | 20.8 | 1.64 | | 1.09 |
| 5.3 | Middle run for all | 7.0 | 1.88 | 1.90 | 1.10 |
| 5.3 | **Ratio 6, from 85%** | 6.8 | 1.02 | 2.41 | 1.13 |

Of the disk's excess, 5% are indexes and the unused ends of files, and 3% are free files. With a peer down, a survivor's misses
average 1.49 reads by role, against 1.85. If the outage lasts, its new spans gain the read role, and it wrote 21 bytes per flushed
byte meanwhile. So the roles win when healthy, at equal writes. After a kill they won here, and were about equal on real nodes. They lose when all replicas read all keys.

Real nodes: 3 x 1 core of 96 MiB, a development build, 12,000 writes/s and as many lookups, on a machine with a load average
of 60. Most reads were late, so clients hedged heavily, and only counters are given. One run each. A row counts as 83 bytes, and the log is not included.

| Design | Data over memory | Bytes per byte of new rows | Reads per miss | In the three 10 s after a kill |
|---|---|---|---|---|
| Middle run for all; less than one pass over its base run, so too few bytes | 16 to 18 | 13, 13, 22 | 1.46, 1.61, 1.57 | 1.59, 1.56, 1.58 |
| By role, ratio 8, 36 ranges, no disk scheduler | 17 to 19 | 23, 23, 24 | 0.97, 1.03, 1.14 | not separated, 1.18, 1.05 |
| By role, ratio 6, replica groups; less than one pass over the standby spans | 17 to 20 | 16, 18, 19, 19 | 1.16, 1.07, 1.12, 1.05 | 1.77, 1.57, 1.52 |

A tenth of the lookups are for unknown users, and count as misses without a read. With the log's 7 bytes at 2,344 operations/s per
core, a byte of new rows costs about 25 at 17 times memory, or 17 if a row counts as its 125 stored bytes. The rest is 8 or 9 for the
rolling merge, which only memory lowers, 6 for the standby spans, and 2 each for tiers and flushes.

`ingest` at saturation, with 128 MiB per core and up to 1.1 GB, wrote 2.7 bytes per flushed byte: the standby merges yield, and the
tree becomes tiered without a mode for it. 83% of the data was then outside the base run, and within 10 s after the load the
preferred spans were at one read. The rate of `ingest` and the latency after a load were not measured on a quiet machine.

## What went wrong

- **Observation alone.** After a load or a restart there are no lookups, so nothing was prepared for the first ones, and a replay
  removed the roles just before its reads returned. The placement now supplies the expected spans until lookups are seen.
- **A threshold of 0.35 times the busiest cells.** Hedges on the busy machine made 60% of the data read, which is the write budget.
  With 0.55 it was 36% on 36 ranges, but 48% on the 30 ranges of replica groups. Aligning the ends with the preferred spans gave 45%. Single
  cells passed by noise and stayed by hysteresis, so an unexpected span must now pass on its mean: 33%.
- **Cells as narrow as the lookups allow.** 100 keys gave 64 tiny spans, and each step cut a file. The width now has a minimum from the data.
- **Recycled files of up to twice the size.** With 36 spans, the short last files of the spans wasted 22% of the disk. Truncating base files gave 5%.
- **Strict priority.** Under the disk scheduler the rolling merge settles where it is always due, so the standby merges starved and
  reads per miss rose from 1.07 to 1.26 in two minutes. The more urgent merge now goes first.
- **Tiers first, again.** On 12 nodes with one disk, the first 20 s of lookups after a load collapsed. The guess was that the runs
  which the load left gave large standby tiers the highest urgency. They got a low one once flushes stop, and the collapse remained.
- **The histogram of the empty table.** This was a cause. Cells were narrowed only once there were enough lookups, one step at a time, so a
  loaded table began with 16 cells for 90 parts of ranges. All cells looked read. On 3 x 1 core of 96 MiB, the standby data fell from 905 to 512 MB per core
  4 s after the first lookup, which is the write budget, and the rolling merge wrote 220 MB/s beside a cold cache. At full scale the first 15 s at
  10,000 operations/s per core wrote 74 bytes in that merge for each byte of new rows, and 22% of the reads were late. Cells now narrow as the table grows.
  The tests had missed it because they load a table in one flush.
- **Equal tokens.** A replacement has the dead node's tokens. The empty range between them counted as the whole ring, and a flush aborted
  on overlapping spans. Two of 200 simulation seeds found it.
