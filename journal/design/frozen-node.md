# A frozen node pinned kernel memory

## Problem

With one of three nodes frozen at 80,000 operations/s, reads held for 5 s, and then up to 98% were late until the node resumed.
A killed node had no such effect.

## Wrong guesses

The commit log repacks after 5 s, the write throttle gives up after 5 s, and the log outgrew its recycled segments in just that second.
But the log of a killed node's peers grows in the same way. The metrics showed saturated cores whose tasks took no more time than before.

## Cause

`perf` put 48% of the survivors' time in the page allocation of `tcp_sendmsg`. The explanation below is inferred from that stack and from the fix.

Linux copies the sends of one thread into shared pages of 32 KiB, whichever socket they are for. A page is freed when all of its parts are.
Each small write for the frozen node stayed in that node's receive queue, and kept a page of client responses allocated: 40 MB/s per core.
The timeout of 3 s did not end it, because the frozen process's kernel accepts a new connection, and frames followed the preamble at once.
This virtual machine returns free pages to its host, so after about 5 s each new page also cost a fault in the host.

Between machines the frozen node's kernel would acknowledge the frames until its window is full. Unacknowledged frames, as for a node that is cut off,
pin the sender's pages there too.

## Decision

After an unanswered ping, a connection keeps its frames in the process, under the usual limit of 4 MiB, until any input arrives. After a silence
timeout the next connection starts in that state. Waiting for every handshake was rejected, since it adds a round trip to each first call.

| Late reads; worst second, % | Before | After |
|---|---|---|
| tmpfs, busy machine | 33; 92 and 32; 98, with 60,000 and 67,000 failed reads | 3.4; 13, none failed |
| Disk | 25; 93 (quiet machine) | 1.2; 6.8, 2.6; 7.4 and 4.8; 13 (busy machine) |

On tmpfs the rest was kernel workers that took the cores' CPUs for up to 4 ms. On the disk each survivor reads three times as
often as before, because it has not cached the frozen node's keys.

The timeout also failed 5,000 pending writes in one task of 1.3 to 1.8 ms. That loop now yields; its gain was not timed.
