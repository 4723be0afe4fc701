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
