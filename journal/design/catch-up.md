# Catch-up: log cursors against hint files

## Problem

A 15-minute outage leaves about a million missed writes per core. They must reach the returning node
with bounded memory, also after a crash of their coordinator. Tracked reads need to know, within
milliseconds, which stored writes a peer may lack.

## Options

Both were built. Commit 967a4cc adds hint files and the comparison test; 4613501 removes them.

- **Hint files.** The coordinator buffers each unacknowledged write and appends the buffer to a file
  per peer every 250 ms.
- **Log cursors.** Each holder keeps its commit log from a cursor per peer.

Simulated cluster, three one-core nodes, one down, 72-byte values, 4 KiB log alignment, the `dev`
build, one run each. Bytes are per write, on one survivor, and exact. CPU is that of the whole
simulation process on a loaded machine, so only large differences mean anything.

| Writes/s | Design | Written | Backlog on disk | Read for replay | Replay CPU | Sent per missed write | Never delivered |
|---|---|---|---|---|---|---|---|
| 1,200 | hints | 5,526 B | 68 B | 68 B | 3.3 us | 1 | 0 |
| 1,200 | cursors | 8,696 B | 156 B | 154 B | 3.7 us | 1 | 0 |
| 20,000 | hints | 2,228 B | 66 B | 66 B | 3.3 us | 1 | 0 |
| 20,000 | cursors | 2,450 B | 161 B | 160 B | 3.6 us | 1 | 0 |
| 20,000, one coordinator loses power | hints | 2,228 B | 66 B | 66 B | 2.3 us | 0.98 | 2,192 of 102,496 |
| 20,000, one coordinator loses power | cursors | 2,451 B | 161 B | 479 B | 13.4 us | 2.8 | 0 |

## Decision

Cursors. Hints are cheaper in every column but the last: a cursor's backlog is 2.4 times as large,
because each holder also keeps the writes that the other coordinated, and a crash causes duplicates.
But hints silently lose what a crashed coordinator had not flushed, which that second copy prevents.
Syncing each hint before the acknowledgement would double the syncs during an outage. Hints also say
nothing about what a *non-coordinating* replica holds, so tracked reads would need a second mechanism.

## What was wrong on the way

- **"Cursors need no second write."** At a low rate a segment is almost all sync padding, so it has to
  be repacked, and retention makes the log create zero-filled segments instead of recycling them. That
  is the 57% more bytes written at 1,200 writes/s.
- **One watermark per peer, for the whole log**, was rejected on paper. It is safe, but A's watermark
  waits for B's and the reverse, so each exchange of reports advances it by only one network delay.
  There are two: for the writes that a core coordinated, and, for its replays only, for its whole log.
- **Coordinators that are not replicas** were in the first version. They have no log for the write, and
  a fence after a disk loss would have to reach every node. Such a node now forwards to a replica, at
  the cost of one more exchange for clients that are not token-aware. Fences then need no incarnation
  in acknowledgements: a request that sees a fence simply starts again.
- **A new stream id at every dropped backlog** stopped the watermarks of healthy peers for 3 s. With a
  small quota the test then dropped their backlogs too. Only the affected peer's watermark stops now.

# Why a long outage did not drain

## Problem

With one node of three cut off for 60 s under 37,500 writes/s and 60,000 reads/s, the backlog had not
drained 3 minutes later. In a 15-minute run the data grew from 26 to 61 GB during replay.

All figures below are single runs with 3 nodes x 2 cores. Those with up to 500,000 users shared the machine
with compilers, so their counters mean more than their latencies. The changes were measured in the groups
shown, not one by one.

## Wrong guesses

- **"One batch of 32 KiB in flight is too slow."** On tmpfs the unchanged code replayed 200,000 writes/s,
  and sent each write once. Its `catch_up` tasks took 1.1 us per write on the sender, repacking included,
  and 0.5 us on the receiver. The batch size and the class's shares are unchanged.
- **"Replayed writes are replayed onward."** That happens, but only after something else has failed.
- **Heartbeats from a replaying coordinator**, to prevent takeovers, were dropped on paper: a takeover
  behind a stalled receiver blocks after one batch, and ends with the next watermark.

## Cause 1: read repair

Per-second counters on the real disk (722b9dc, 500,000 users, 256 MiB per core, a cut of 40 s) showed, after
the heal, full log queues on *all three* nodes at only 7,000 writes/s. So the writes were large. They were
4,000 read repairs per second.

Hedges, up to 10% of reads, went to the stale node. Each mismatch wrote the whole partition to all replicas
(see `repair-isolation.md`). The queues overflowed, so live writes were missed, every node saw every other
as behind, and reads chose the stale node even more often. Replay fell to 2,000 writes/s, and each log grew
by 0.85 GB in 50 s for a backlog of 0.2 GB. On tmpfs the same repairs are too cheap to start this.

| Change | Effect |
|---|---|
| No early hedge to a replica that is far behind; it keeps forwarding reads that get `Overloaded` | Read repairs in the first 2 s after the heal, on tmpfs: 2,700/s to 28/s |
| A takeover sends only the stalled stream's records, which bitmaps identify | Before, one refused write resent all its neighbours in the log. The test sends exactly 3,000 of 9,000 records |
| The write loop lets new requests in between replayed records; replay waits for memtable space | With the two above, on tmpfs: replay from 200,000 to 370,000 writes/s, and errors from 74,000 to 0 |
| `max_replay_rate` of 22 MiB/s per core | 300,000 writes/s for two cores. The target needs 190,000 |
| Repacking follows the flush, so that segments are recycled | Before, every segment was zero-filled, used once and deleted: 0.9 GB of writes per survivor in 30 s. The backlog is 156 bytes per write |
| Small stalled streams are taken over after 0.5 s instead of 3 s | The lost coordinator's last writes held the survivors' cursors for each other. Classic reads in the first 2 s of a cut: 16,000-20,000/s to 1,000-2,000/s per survivor |
| Writes stop waiting for a silent replica at 1 MiB | Closing its connection had failed thousands of calls in one task of 4.5 ms. Not measured again |

With all of these, 300,000 users and 160 MiB per core on the real disk, a cut of 45 s drained in 7 s. No sampled
interval of 2 s had over 0.8% late reads or an error.

## Cause 2: a false repair mark

At full scale the same code failed twice, with cuts of 120 and 150 s. The first run left no counters, so the
scenario now prints them. In the second, the cut was uneventful after its first 3 s, replay began at 260,000 writes/s,
and within 30 s the read repairs were back: 39% of reads were late during replay, and 190,000 writes failed.

The log showed that a core had marked both peers for repair *during the bulk load*. A takeover was reading the
log slowly when the watermark arrived. The segments were released, and the reader reported their records as lost.
A mark stops the watermark of replays, so the returning node passed every replayed write on to the other
survivor. It then saw that survivor as far behind, and coordinated reads itself.

Four changes followed: a missing record counts only if it is still pending; replayed copies do not make a third
replica far behind; only the stalest peers are far behind; and a repair waits for the replay. A unit test
reproduces the false mark. The other three were not measured with a mark present.

## Back-pressure for bulk loads

The old throttle ignored a replica that had acknowledged nothing for 100 ms, so that a frozen node would delay
nothing. But a flush that waits for compaction looks the same, and the load then overflowed that replica. An empty
check, which needs no disk, tells the two apart without a new message. The throttle also delayed ordinary writes
by up to 50 ms for a slow node, so it now applies only above 3 MiB/s per core.

| Full-scale load, then 100,000 operations/s | Late reads | Errors |
|---|---|---|
| Before, first 60 s | 57% | 701,000 |
| 9f1bed9, first 40 s | 1.7%: 6.6% in the first 10 s, then 0.1% | 0 |

The second row includes changes to the read path, and the benchmark first waited 75 s for compaction. Its load of 134 s still had 1,377 missed replica writes, and
7,165 replayed ones.

## Restart with a backlog

A restarted node waited until each witness's cursor had passed the end of its log, which is the whole backlog.

| Option | Verdict |
|---|---|
| Count the node only in quorums with the witnesses that it still waits for | Changes every read path |
| A final position at a clean stop, and no replay | Does not cover a crash, or a boot that no witness saw. Kept only as a last observation, which empties the replay of a planned restart |
| Wait only for records that the node can have acknowledged since its last observation | Chosen |

The last option alone would break monotonic reads: a read may have returned an old write from the node's replayed
copy, which a rollback then removes. So an old record is skipped only if all other replicas have it.

Working this out showed a hole in the earlier shortcut for long outages. It skipped everything after the outage's
start, including writes acknowledged between the heal and the first observation.

A cluster restarted under load with 2.6 million pending writes had no errors after about 4 s. Both holders then
sent the whole backlog, and the replicas were identical. A node whose peer has *dropped* writes for it still
compares all data with that peer before it serves.

## The full-length run

With 0cc6801, a cut of 900 s at full scale left 33.6 million writes pending and 59 GB on disk, with no false repair
mark. It still did not drain. Ten seconds after the heal the returning node made 2,800 read repairs per second, all
nodes missed live writes, and 32,000 requests per second were shed. Replay ran at 22,000 to 69,000 writes/s while
the disk served 45,000 reads/s and 1.1 GB/s. The repairs doubled one core's retained log on each survivor to over 5 GB,
which was its share of the free space, so those backlogs were dropped. The repair that followed grew the data to 71 GB.

The probable trigger: the survivors lack the last few thousand writes that the isolated node accepted, so it sees them as far
behind and coordinates reads itself. After a short cut that lasts a fraction of a second and is harmless. After 15 minutes the
busy partitions are far larger, the repairs overflow the queues, and the state sustains itself. A node that was isolated now
forwards reads regardless. In a simulated cluster that takes ten reads from ten repairs to none.

That removes a trigger and not the feedback. Untried: a limit on the bytes of read repair in flight; writing a repair
only to the replicas that lack it; and higher shares or larger batches for replay on a saturated disk, where one
batch in flight *is* too slow.

## Forwarding after an isolation was reverted

8a44c9e made a node that had lost all its peers forward its reads as long as one peer seemed usable. Eleven fault
tests then failed: reads at `ONE` on an isolated node timed out while they waited for a peer. The simulation and the
independent check had passed. It was never measured at full scale. A second attempt must keep such reads local.

# Draining the full outage

The 900 s outage now drains in 139 s, with 108 read repairs instead of 245,000. Latency still misses its target;
[the scenario runs](../measurements/scenario-runs.md#outage) have the figures. Every figure here is from a single run on a shared machine, where a survivor's
task time for the same load varied from 0.6 to 0.9 s per second. No pair was alternated, so counters compare and latencies hardly do.

| Run | Scale, cut | Added | Replay, writes/s | Late reads: cut, replay | Refused writes |
|---|---|---|---|---|---|
| 0 | 1/4, 100 s | Nothing | 75,000 | 10-30%, 46% | 3,367 |
| 1 | 1/4, 40 s | Repair budget, rejoining, forwarding order, four batches in flight | 240,000 | 1-14%, 23% | 1,032 |
| 2 | 1/4 with the data of runs 0 and 1, 70 s | Client hint, forwarding until compacted, gradual deletion | 300,000 | 1-80%, 12-82% | 152,000 |
| 3 | Full, 60 s | No avoidance of slow survivors, declined data reads, paced compaction, steady file size, 18 MiB/s | 245,000 | 0.2%, 0.4% | 0 |
| 4 | Full, 900 s | Frames are held while a peer is silent | 243,000 | 0.69%, 6.5% | 156 |
| 5 | Full, 90 s | Nothing for catch-up (651ec0c) | 223,000 | 6.6%, 9.2% | 0 |

Run 0 used a binary from about 0cc6801. Run 2 overlapped a release build and the deletion of 32 GB, and run 5 a sanitizer
build. Runs 3 to 5 share their data, which grew by a third; the healthy control of run 5 had 2.15% late reads.

## The feedback loop

| Option | Verdict |
|---|---|
| Limit the repair bytes in flight | Not built: the disk is safe, but reads queue behind the limit |
| Write a repair only to the replicas that lack it | Not built: it saves two thirds at most, and tracked reads need the coordinator's log record |
| Always ask the third replica after a mismatch | Not built: a cold disk read for each write in flight, and a replica that lost data would no longer be repaired by reads |
| Repair as before up to 1 MiB/s per core; beyond it, skip a repair if a quorum without the stalest replica stores the result | Chosen |

Reads stay monotonic because every later quorum meets one of those replicas, and no batch is split because nothing is written.
Repairs that a quorum needs are still unbounded: if a survivor dies during the replay, each read of a stale partition writes it.

Run 0 did not reproduce the collapse, and later runs made too few repairs to show the budget, so its only evidence is
its test: under 50 repairs for 200 stale partitions.

The second attempt at forwarding after an isolation applies only to reads that need a peer anyway, so `ONE` stays local.

## What else was wrong

| Finding | Evidence | Change | Effect |
|---|---|---|---|
| One batch per sync and round trip | 38,000 writes/s per survivor at syncs of 4 ms | Four batches in flight | 120,000, at syncs of 2 ms |
| A replica forwarded by an index into a list that starts with itself, so about half of the reads went to the cold survivor | Reading the code | The client's order | Survivors' disk reads rose by 2,000/s at the heal before, and by 500/s after |
| Forwarded reads were hedged up to the budget | 2,200 hedges/s | The client avoids a core that is behind | Under 10/s |
| The node took reads back with 6 times its resident budget to compact | 63% late after the replay of run 0 | It stays behind until it has compacted | 7% late after run 2 |
| Survivors still sent it their cache misses | 9,000 disk reads/s for 3,000 misses | It declines data reads | Under 500/s |
| The client avoided a slow survivor, and the other one shed | 15,000 against 36,000 reads/s in a second with errors | No such avoidance while a replica is unavailable | 30,000 each |
| The target file size doubled at a power of two, and the next pass deleted half of the files | Discards of 100 MB/s for 40 s, from when the file rate halved | The size grows steadily | 8 MB/s in run 4 |
| Replayed segments were deleted at once | Discards of 200 MB/s | 4 MiB/s per core | 46 MB/s in all; the effect on latency is not established |

Repacking was a wrong guess: at 18,750 writes/s per core the backlog is 1.44 times its payload, and repacking starts above 2.
Pipelining at first defeated a low `max_replay_rate`, because a batch's delay was limited to 1 s; that is now 5 s.

## What remains

Late reads follow the mean latency of the shared disk: under 1% at 0.25 ms, and 3 to 10% at 0.5 to 0.7 ms. By the end of
the cut it serves 24,000 lookups/s and the survivors' rolling merges, 230 MB/s in each direction. The returning node adds 300 MB/s.
In a profile of a survivor during the replay, 22% was polling, 39% the kernel, 5.5% cache compression and 0.6% `fill_batch`. That
profile and the per-second metrics were taken during run 4.

Not tried: a replay at 15 MiB/s, which would take 167 s; pausing the survivors' rolling merge, whose resident budget would last
about 30 s; a slower compaction on the returning node, which needs 60 MB/s per core just to keep up; separate disks. The first
second of the cut had 1.2%, 16% and 34% late reads in runs 3 to 5. Cold caches are the probable cause; it was not profiled.

Run 5 reported a negative backlog size, because the scenario measured the whole log, which was still deleting the segments
of run 4. It now measures the retained segments.

# Short outages on a busy machine

Six single runs of the `outage` scenario: 3 nodes x 2 cores of 128 MiB, 200,000 users (275,000 in run 1), two client threads. Builds and tests shared the
disk and the hyperthreads, at load averages of 20 to 90, so counters compare and latencies hardly do. The binaries also differ in other changes.

| Run | Added | Operations/s, cut | Drain | Then behind | Late reads, %: control, event, worst second | Refused writes |
|---|---|---|---|---|---|---|
| 1 | Idempotent replay | 48,000, 60 s | 7.4 s | 3 s | 0.8, 0.4, 5.0 | 0 |
| 2 | | 97,500, 45 s | 12.9 s | 88 s | 1.4, 23, 99 | 239,000 |
| 3 | | 80,000, 30 s | 6.4 s | 2 s | 2.6, 1.8, 19 | 0 |
| 4 | Early takeover, log seeks | 80,000, 30 s | 8.5 s | 30 s | 4.5, 5.2, 43 | 9,800 |
| 5 | A backlog for the compaction | 80,000, 40 s | 5.3 s | 1 s | 0.1, 1.5, 22 | 4,700 |
| 6 | Replica scores | 97,500, 40 s | 12.8 s | 7 s | 1.3, 3.9, 91 | 16,900 |

Only run 1 met all targets. In every run the replicas were identical without a repair, no answer was wrong, and each missed write was replayed at most 1.01 times. The drain includes
up to 2 s of polling. The heap was level except in seconds that refused requests.

## The survivors' cursors stalled at the cut and at the heal

In run 3, classic reads rose from 350/s to 6,100/s at the cut and to 11,000/s at the heal, where the survivors' disk reads rose from 25,000/s to 42,000/s. Writes from the third node
were pending between the survivors until its watermark or a takeover, and all later writes waited behind them. At the heal its two links had returned half a second apart.

| Option | Verdict |
|---|---|
| A shorter timeout for every stream | Not built: a peer with a slow disk would get duplicates of writes that it has queued |
| Take over once the peer is known to have 128 later records, in two polls 25 ms apart | Chosen. It needs duplicates to be cheap |

In the simulator, at 10,000 writes/s, the longest stall fell from 460 ms to 50 ms at the cut, and from over 990 ms to 50 ms with one link back. In run 4, classic reads stayed between 440 and 810/s at both events.

The first test asserted that a slow disk causes no replay at all, and failed. The slow node's watermarks wait for its own syncs, so the others take its stream over
for each other. That is useful, and the slow node gets no duplicate.

A cursor also read its log segment from the start, which is 16 MiB of paced reads with 1 GiB per core. It now starts within 128 KiB of its record. That was not timed by itself.

## The returning node did not finish compacting

In run 4 its resident ratio stayed at 1.2 for 25 s, with 10 MB/s of compaction. A core that is behind has no lookups, so its rolling merge had the urgency of a standby merge, and the
survivors kept all reads, at 28,000 disk reads/s instead of 18,000. The receiver now reports a backlog for compaction while it waits. On a simulated busy disk that shortens the wait from 11.4 s to 2.6 s.

## What remains

The replay's rate follows the device's latency: 350,000 writes/s in run 5, and 130,000 in run 6, where log syncs took 2 to 8 ms. In runs 4 to 6, requests were refused in bursts of one to three seconds. In those that were
traced, the disk was late for all active nodes at once. How much of that was other users of the device is not known.
