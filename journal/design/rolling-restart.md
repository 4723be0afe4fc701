# A rolling restart on busy disks

## Problem

Twelve nodes at 16,000 operations/s per core [held a rolling restart on fresh data](../measurements/second-series-of-0.4.0.md), but had 3.0% late reads and 55,321 rejected ones on grown data.
A kill at the same load held twice without a rejection, and missed only 15 s after a start of the cluster. So the disk could serve one failover, but not beside cold caches.

## Where the disk reads come from

These are per-second counters of twelve real nodes at a quarter of the size: 128 MiB, 550,000 users, 36,000 operations/s, a development build and a busy machine.

| Phase | Duration | Disk reads/s of a node, against 460 when healthy |
|---|---|---|
| The handover | 5 s | Four peers rise evenly to 1,100 to 1,600 |
| The node is down | 0.4 to 1.4 s | The same |
| It is up, and does not serve clients yet | Up to 5 s | The peers are back at 500, because they already ask it for its keys. It starts at 1,000 |
| It reloads its 26,000 saved keys | 5 s on an idle disk, 30 s on a busy one | 550 to 900, and 400 to 5,000 for the reload |

- **The next node stopped 5 s after the start, whatever the reload had reached.** On a busy disk four nodes reloaded at once, and some were the peers of the next stop. A full-size cache has four times the keys.
- **The handover caused most of the moved reads.** With Zipf 0.8, most of its misses are for keys that nobody reads again before the node is back. Each costs a peer 2.4 disk reads instead of 1.
- **A reloaded key had lost its read count**, so it was evicted like a key that was read once.

## Decision

1. `check-ready` fails until the node has reloaded its cache, and so does `check-safe-to-stop` on the nodes that share a range with it. `GET /ready` does not wait, because it directs traffic.
2. A reload that outlasts its 5 s reports a backlog of 0.25. At the floor of the disk budget, a full-size cache would take about two minutes (calculated).
3. A stopping node serves each key's first read itself, and hands over only the later ones.
4. The key file has the read counts.

The scenario `rolling-restart` now waits for `check-ready` after each start, as the manual does. That passes at once with an older server. The longer event dilutes its share of late reads, so compare the counts and the worst second.

## Measurements

The simulator ran `LookupFixture` with other data: three nodes on one device, rows of 256 bytes that were all updated once, Zipf 0.8, and 0.5 s between an exit and the start. One seed; the variant is not in the repository.
In A, 240,000 keys get 15,000 requests/s and a third of them fit into the caches. In B, 150,000 keys get 12,000 and the caches are still filling, so the reload is long for the slow device.
The device serves 1,200 requests/s plus the given multiple of the healthy lookups' disk reads. Cells count the late reads, and in parentheses the rejected ones among them.

| Variant | A, 1.6 | A, 1.85 | A, 2.1 | B, 1.6 | B, 2.0 |
|---|---|---|---|---|---|
| Before | 144,451 (9,044) | 53,927 (3,367) | 7,747 | 88,498 | 28,083 |
| The wait and the read counts | 131,229 (8,003) | | | 30,061 | 8,071 |
| With a backlog of 0.25 | 127,879 (8,046) | | | 38,368 | 8,737 |
| With a backlog of 0.5 instead | 133,642 (7,853) | | 7,524 | 50,642 | 12,518 |
| The wait, the counts and the smaller handover | 58,251 (8,517) | | 7,462 | 23,923 | 5,046 |
| **With a backlog of 0.25, which was chosen** | 67,619 (8,063) | 23,963 | | 29,775 | 8,548 |

- **The worst second hardly changes**: 45.5% before and 44.6% after in A at 1.6, and 25.1% and 15.5% in B at 2.0. It is the one in which the node is down, and needs disks that serve a failover.
- **The backlog buys time with late reads.** It shortened B at 1.6 from 80 to 62 s, and halves the reload in `CacheReloadTest`. The simulated device serves one request at a time, so it probably overstates the cost.
- **The read counts by themselves**, on one simulated store with Zipf 0.8: 0.370 of the reads missed before a restart. In the 50,000 reads after it, 0.387 did without the counts and 0.370 with them. A real node then cached 12% fewer partitions, at about the same miss rate.
- **The smaller handover by itself**, in a model that counts distinct keys: per lookup of the stopping node, the peers' misses reach 0.18 instead of 0.53 during the handover. In the first half second of the outage they are 0.60 instead of 0.53, and 0.76 without any handover.
- **It is no gain with a small hot set.** `RollingRestartMakesFewReadsLate` went from 841 to 461 late reads with the widecore client, but from 1,260 to 1,567 with stock routing.

On real processes, 12 nodes x 256 MiB served 16,000 operations/s per core from data that 19 million appends had enlarged. Each version ran once, the new one first, with 0.01% steal time.
The old one thus had slightly more data, and the longer event dilutes the new one's share of late reads. In absolute numbers, 100,000 reads were late instead of 260,000.

| | Late reads; worst second, % | Rejected reads | Duration, s | Disk reads/s: first second, median, peak | Until a node serves; is then ready, s |
|---|---|---|---|---|---|
| Before, `d6bedce5` | 1.20; 10.4 | 16,797 | 134 | 52,000, 71,000, 90,000 | 6.0; at once |
| After, `497d0664` | 0.24; 4.5 | 0 | 259 | 43,000, 49,000, 80,000 | 5.9; 15.8 |

## What failed

| Attempt | Result |
|---|---|
| A handover of 30 s, on real nodes | The peers reached the same 1,500 disk reads/s, and stayed high for longer |
| All steps of the handover in its first half | 3,840 instead of 1,567 late reads in the test with a small hot set |
| Compression passes during the reload, so that more keys fit | 20,300 cached partitions, against 20,100 to 21,000 without |
| Old and new real clusters under a common limit of 13,000 reads/s | No verdict: 4% and 36% of the reads were late before the event. Both rejected reads at every stop, because that limit is below a failover's demand |

## Wrong guesses

- **The moved keys change the read roles and start merges.** Compaction wrote no more during a stop than before it.
- **The returning node is behind and refuses its keys.** It was never marked so, at up to 100,000 operations/s.
- **Refused misses could wait instead.** This was rejected by reasoning: they are refused only after the queue has overflowed, and then waiting makes all misses late instead of the excess.
