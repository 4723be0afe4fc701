# Streaming

**Problem.** A gained or lost range was copied by repair: the source merged and hashed every row, and the receiver hashed
it again, wrote it to the commit log and a memtable, flushed it and compacted it. Then it compared the range with each
other replica. An emptied node with 1.6 GB on two cores took 46 s: 17 MB/s per core against a target of 100, with 32 s of
CPU on the receiver and 36 s on the sources (one run, on a machine busy with builds).

| Option | Verdict |
|---|---|
| Rows into an `SSTableWriter` at the receiver | Not built. It still parses every row on both sides, and a large partition arrives in pieces. |
| The needed blocks of every file, with its whole index | Not built. Each upper run's file covers many ranges, so its index would be sent and kept once for each. |
| The base run's files as they are, and the rest merged into new files at the source | Chosen. The same merge with a token filter serves unequal core counts and a change of core count. |

**Result.** 5.5, 5.4 and 5.0 s (146 to 164 MB/s per core), with 5.4 to 5.8 s of CPU on the receiver and 3.2 s on the
sources. The receiver still compacted 0.74 GB, because the sources had a backlog from the load.

**Files alone would not have been enough.** A lost range needs every other replica, and comparing with the second one runs
at about 100 MB/s per core. But tracked reads already maintain that whatever a replica stores is pending for each peer until
that peer has it. So the second replica only confirms that the first has caught up. The same argument, from the source's
side, saves the repair between the rebuilt node and its peers.

**Files go into the base run.** As upper runs they would make the rolling compaction rewrite the base for each batch. The few
live writes that the base has in that span become an upper run instead, which needs no I/O.

**Files bypass the commit log,** whose positions are all that witnesses knew of a disk. A disk from before a gain would have
looked current on an idle cluster, so a position now also counts gains.

**Pacing.** The catch-up class alone did not protect reads. A join under load streamed 113 MB/s, and the read p99 of most
seconds rose from 0.7 ms to 4 or 5 ms; sources, receiver and its compaction share one disk here. With 16 MiB/s per busy
source core it streamed 36 MB/s, and most seconds had 0.7 to 0.9 ms. A second run had 2.3 ms, while the machine's load
doubled. No rate between the two was tried.

**The confirmation needs more than 1 s.** The writes of the dead node are replayed only after a stall of 3 s. With a timeout of
1 s, a replacement under load compared 465 MB and 2.1% of reads were late; with 5 s it compared nothing, and 0.7% and 0.4% were.

**Repair marks meant too much.** The mark for a new pair of replicas was the same as the one for dropped writes. It withheld
watermarks, so during a transition every replica replayed every write to every other (100 simulation seeds: 1,085,000
replayed writes before, 505,000 after, with other changes in between), each handover took 3 s, and a replica that restarted
refused reads until it had compared all of its data. Marks now have a cause.

**The comparison after a transition.** Each new pair still compares its ranges, from both sides. A delayed write of the old
placement can reach an old replica after the copy without naming the new one, and nothing else would deliver it.

It ran at full speed with every peer at once, and a new node of a large cluster has 30. Each pair now gets
`repair_bytes_per_second` times the fraction of tokens that it shares, which bounds the sum on both sides without any
message. The price is that the pair's reads stay classic for longer, so the old replicas now check each other instead.

A fourth node joins three; the machine was compiling. Reads over 2 ms:

| Disk, cores for each node, operations/s | Comparison | Before | During | After |
|---|---|---|---|---|
| Real, 2, 60,000; before the change of checkers and before the changes to compaction and log syncs | Paced | 2.1% | 23% | 24% |
| The same, while the disk was saturated from the start | Unpaced | 71% | 81% | 88% |
| Real, 2, 60,000 | Paced | 0.11% | 0.18% | 0.00% |
| Memory, 1, 30,000 | Paced | 0.37%, 0.22% | 0.31%, 0.36% | 0.37%, 0.19% |
| The same; the first run also had the comparisons of an earlier decommission | Unpaced | 1.00%, 0.21% | 1.02%, 0.24% | 0.62%, 0.11% |

So no gain from pacing is shown on four nodes: the guess that it caused the join's late reads was not confirmed. It is kept
for the bound on large clusters. The change of checkers was not timed alone. A replacement on the memory disk had 1.39% late
reads, against 0.18% before, and 8% in its worst second; the cause was not found.

## A join and a replacement at half of the maximum load

Quarter scale, 80,000 operations/s, all nodes on one disk, on a machine that was compiling. Each cell is one run: late reads
during the event, and in its worst second. The disk was shared with other work, so changes were measured in groups, and
the metrics below separate them.

| Version | Replacement | Join | Handover, cleanup |
|---|---|---|---|
| Start | 3.96%, 63%; 22,397 failed reads | Stopped before its report; it shed 2,300 requests | 393 ms, 3.1 s |
| Changes 1 to 5 | 0.70%, 4.5% | 2.10%, 43% | 265 ms, 1.3 s |
| Also 6; 25 s after the join counted instead of 8 s | | 1.02%, 11% | 49 ms, 0.8 s |
| Also 7 | 0.57%, 3.7% | 1.35%, 5.8% | 39 ms, 0.6 s |

1. **The scenario caused the failed reads.** It deleted the dead node's 3 GB on the survivors' filesystem, which is mounted with
   `discard`. Their log syncs fell from 2,000/s to 160/s, and they shed reads in those two seconds and in no other. The same binary on a
   memory disk failed none. The scenario now deletes the data after the traffic. The 1 GB partition of the preceding scenario was a wrong guess.
2. **The base files at a span's two ends went into an upper run** of the receiver. With 36 spans that is several times the resident budget.
3. **A waiting import lifted the compaction rate limit.** With 2, the receiver's compaction read and wrote up to 440 MB/s (900 in memory),
   and its backlog ratio reached 1.1 per core. Afterwards it had at most 160 MB/s and 0.7.
4. **The rebuilding node coordinated classic reads** of both survivors: 17,000 disk reads/s on each. Marked as behind, it is avoided, and
   they have 10,000. The price is their CPU. One run on the memory disk, at a load average of 51, had 7.5% late reads and 5,001 failed ones (2.6% and
   none before): the client moved a slow survivor's keys to the last one. Since it no longer does that, the run has 1.6% and none.
5. **The cleanup** flushed and waited for a compaction step once for each span, and the handover polled every 50 ms.
6. **The handover read three of four replicas,** two of them cold: 43,000 disk reads/s, the disk's limit, which slowed the metadata log
   and so prolonged the handover. The two replicas that stay are a quorum of both placements, and can track each other.
7. **The comparisons read 120 MB/s on each core of the new node**, for a setting of 16 MiB/s: two peers for each token, both sides of each pair, and
   1.85 bytes read for each one compared. The rate is halved. No gain in latency is shown, and the new node's reads stay classic twice as long.

**The join still misses.** In the last run the copy had about 0.8% late reads, and the ten seconds from the handover on about 3.5%. In all three
runs that period ended when the three old nodes had truncated their released files, at 32 MiB/s on each core. The new node's cache
fills in the same seconds, and the disk serves 27,000 to 33,000 reads/s instead of 17,000, so **which of the two is the cause is not established**.
Freeing at the free bytes divided by 60 s, between 4 and 32 MiB/s, was written but could not be measured, and is not included.

## Rates before the disk scheduler

Measured with the release build on a shared 32-core EPYC virtual machine, all nodes on one virtio disk:

| Case | Result |
|---|---|
| Idle, 3 nodes x 2 cores, an emptied node copies 1.6 GB, process start included | 146, 150 and 164 MB/s per receiving core, for 3.4 s of its CPU per GB |
| The same with 3.1 GB, directly after the load and then again | 89 and 173 MB/s per receiving core |
| A node is replaced at 80,000 operations/s, and streams 3.1 GB in 56 s | 0.57% of reads take over 2 ms, against 0.11% before, and 3.7% in the worst second. None fails |
| A fourth node joins at 80,000 operations/s, and streams 2.4 GB in 37 s | **1.35%** of reads take over 2 ms (the limit is 1%), against 0.18% before, and 5.8% in the worst second. None fails |

The loaded runs are `scripts/scenarios.sh --server-cpus 0-7 --client-cpus 8-11 --memory-per-core 256M --users 550000
--rate 80000 --event-s 8 replacement join`, at half of the maximum load. A join's late reads peak in the 8 s after its
cleanup, while the new node's cache is cold and the others free their files.

A node of 2.25 TB and 32 cores has 70 GB per core. At 150 MB/s per core that is 8 minutes, so an idle cluster is limited
by the receiver's network or disk: 12 minutes at 25 Gbit/s, 30 at 10 Gbit/s. Under load, each core has four streams from
different sources, up to 67 MB/s and 18 minutes. These are extrapolations.

## The backlog of a stream

A rebuild under the brief's load copied 22 MB/s per core, against a target of 65. It used under 1 ms of CPU per MB on all nodes together, so the disk scheduler
set the rate. A stream reported a backlog of 0.25. If other users of a device keep more than 0.5% of the foreground requests late, the
budget stays at its floor, and that backlog allows 0.15 requests in flight on a node of one or two cores.

| Backlog | Quiet machine: MB/s per receiving core | Late reads; worst second | Late writes | Separate noisy machines: MB/s per core, three runs |
|---|---|---|---|---|
| 0.25 | 56 | 0.17%; 0.6% | | 11, 9, 14 |
| 0.5 (chosen) | 141 | 0.13%; 0.3% | 0.13% | 21, 28, 36 |
| 0.75 | 182 | 0.27%; 0.7% | 0.31% | 55, 81, 78 |

The quiet runs are the scenario `replacement` on 3 nodes of 2 cores and one disk, at 14,000 operations/s, with 3.05 GB; each ran once, and includes the start of the node.
The separate machines are those of [another entry](../measurements/separate-machines.md), where about a fifth of the disk requests were late without any stream. Their
latency varied too much to show an effect on reads. Their runs alternated, and ended after 64 s.

A stream now reports the same backlog as other work that an operator waits for. A backlog of 0.75 would reach the target on those noisy disks, but it doubled the late reads on the quiet one.

**Choosing the least busy source gained nothing measurable.** One whole rebuild on those machines averaged 5 MB/s per core, and the guess was that all streams
waited for one slow source. Choosing the source with the fewest running streams gave 13, 9 and 10 MB/s at a backlog of 0.25, so it was removed.
Those runs ended before the last ranges, where it should matter most. The runs at 0.5 and 0.75 on these machines included it.
