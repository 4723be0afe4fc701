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
