# Making memory_per_core a limit

## Problem

The target is a peak resident memory of at most 105% of the budget plus 32 MiB. Under overload nodes reached 122 to 140%, with a
live heap of 80%, and a statement with many selectors exceeded it too. The arena is resident from the start, so the peak is
the arena, about 18 MiB of code and stacks, and whatever the allocator had to map beyond the arena.

## Where the waste was

A dump of mimalloc's pages by size class, on 3 x 1 cores of 256 MiB under overload with 30% writes: 210 MiB were live in 259 MiB of
pages. More than half of the difference was in the size classes of cache entries. Entries grow and are compressed, so each class has its
peak at another time, and a page is not reused for another class while one entry is left in it. The pages of those classes never
shrank. A growing backlog then fills the resident runs, whose share was empty until then, and the arena overflows.

| Option | Verdict |
|---|---|
| Charge the waste to the cache, and evict | Rejected on paper. Evicting a tenth of the entries frees almost no page, so the loop would empty the cache |
| A mimalloc heap for the cache | Rejected on paper. It separates short-lived objects, but not the classes' peaks |
| Copy the cache into a new heap now and then | Rejected on paper. Pages become free only at the end of a pass |
| A background pass that moves the entries of sparse pages | Rejected on paper. It lags when the cache turns over within seconds |
| **Pages of our own, evacuated by the insertions that cause the waste** | Chosen |

Each allocation has a header of 8 bytes with its offset in the page and its hash bucket, which suffices to find the entry that refers to
it. Pages have 256 KiB, the smallest size for which mimalloc's span is free for any use afterwards. Under the same overload the
cache then had 122 MiB of pages for 121 MiB of entries. With values that grow from 5 to 14 KB, of which every eighth stays, a node of 256 MiB
peaked at 274 MiB instead of 398.

All changes of this entry but the share for disk reads together cost nothing visible. Saturation of `bid-lookup` on 3 x 1 cores and tmpfs, alternating on a busy
machine, in thousands of operations/s: 238, 199, 174, 154 before and 210, 209, 181, 155 after. That noise would hide several percent.

## Estimates that are wrong

That change alone still reached 300 to 322 MiB in a longer overload (the limit is 301): in a disk stall, thousands of reads, the
peers' among them, held 45 MiB of buffers. Permits are estimates, and the shares add up to more than the budget. The heap's
measured size now closes the gap (`heap_pressure.h`): the cache shrinks first, and beyond that admission and storage reads wait.
A similar overload, with 200,000 users instead of 275,000, then peaked at 276 MiB in 50 s, and at 291 MiB in 70 s with the larger batches of overloaded connections.

Peaks in MiB on one core of 512 MiB with a full cache; the limit is 570. Single runs of `tests/integration/test_memory_limit.py`:

| Load | Before | With the slabs and the measured heap | After its own fix | That fix |
|---|---|---|---|---|
| 500 selectors of a 6 MB value | 714 | 647 | 532 | Computed values, their arguments and the values that `max` retains are limited to 1/32 of the budget |
| 2,000 connections with 120 KB of requests each | 725 | 675 | 531 | No read-ahead while the admission queue is half full |
| 100 unpaged results of 3.6 MB, from a statement that had returned nothing | 1,207 | | 566 | One such result grows at a time, and a response that finds the output memory full is discarded and read again |
| 60 such results of 12 MB | 1,743 | 623 | **592** | The same |

- **The last row still misses.** Many small buffers first spread over the arena. The few large ones that follow find no contiguous
  span in it, and take two segments from the system. Allowing mimalloc to decommit changed nothing (591).
- **Wrong guess: charging a full page per request while the heap is exhausted is enough.** That admitted four more requests of 12 MB
  (624). A request now takes half of the request memory in that state.
- **Wrong guess: a measured heap suffices for disk reads.** 1,600 underestimated reads of 1 MB peaked at 529 to 574 MiB. Memory that a flush or an
  eviction frees is in pieces of at most 512 KiB, so it counts as headroom but holds no such buffer. The buffers of unfinished reads now have a share of their own.
- The limit of a computed row alone left `max(v)` 500 times at 647: the accumulators copy their values before any row exists.
- A gate that held a mutex during one storage read was replaced before it was measured. All other reads would have waited for that one,
  also after memory had become free.

## The arena and the program

The arena had the size of the budget and is resident from the start, so a node of 512 MiB peaked at 104% of it. From that size, the arena now has one segment of 32 MiB less,
which the heap's target of 90% does not need. A development build with a full cache, overloaded by `bid-lookup` for 80 s, then peaked at 509 MiB (one run).
In a smaller budget the same room would cost a tenth of the cache or more.

## Thousands of connections on a contended CPU

On a busy machine, `test_memory_limit.py` sometimes exceeded its limit of 570 MiB, mostly when 2,000 connections sent at once.
The table has the peaks after that load, with eight to twelve copies of a shortened test running together.

| Version | Peaks in MiB |
|---|---|
| `1d1e4b7d`, before the changes below | 579, 550, 541, 598 |
| Smaller arena; the cache borrows at most a third of the resident share | 562, 559, 604, 604 |
| Whole arena; a third | 549, 582, 568, 592 |
| Whole arena; a half | 564, 564, 605, 561 |
| The same, and the cache shrinks as soon as the heap is exhausted instead of once a second | 583, 575, 551, 593 |

Three guesses were wrong or unproven. The smaller arena was blamed and reverted, and then restored. The cache's borrowing was limited to a half, which stays as headroom, without a measured gain.
Shrinking the cache sooner changed nothing, and was dropped.

### Where the bytes were

A temporary build recorded the call stack of each allocation from 4 KiB on. Whenever resident memory had grown by 6 MiB, it printed the live bytes by call stack,
and mimalloc's pages and free spans. The first failing run showed two causes, and a longer series a third.

| Moment | Resident MiB | Live MiB | Largest items |
|---|---|---|---|
| The arena of 480 MiB first overflows, during the load | 506 | 453 | Cache 281, resident runs 124, memtables 25. **20 MiB of the arena are free spans under 256 KiB** |
| Values of 1 MB are written and read | 548 | 465 | 38 MiB of such buffers, for which the arena has no span. 46 MiB of it are free, in spans under 1 MiB |
| 2,000 connections send | 573 | 541 | Cache 266, **socket input 214**, queued requests 25. The ring's receive buffers are a constant 2.5 |

**Socket input.** Each connection held nearly all of its 120 KB. An idle socket has a pending multishot receive, which delivers all that has arrived
before the first completion is handled, so no flag that is read at the next receive limits it. The readers get a slice of wall time in each iteration,
so on a contended CPU they fall behind the deliveries. `InputBudget` counts the input of a core's CQL sockets. When that reaches 1/64 of the
memory, it cancels the pending receives, and limits the size of later ones.

| Option | Verdict |
|---|---|
| The count alone, without the cancellation | 400 connections with 50 KB each buffered 10 MB against a budget of 2 MiB |
| No multishot receives, or a fixed share for each socket | Rejected on paper. It slows every receive of a core with many connections |
| The count and the cancellation, with receives of 16 KiB | Rejected on paper. 2,000 sockets would still take 32 MiB, and more while a buffer doubles |
| **The count, the cancellation, and receives of a share of the budget while it is exhausted** | Chosen. The load of 2,000 connections no longer raises the peak |

**Remainders of spans.** A batch of the commit log has 256 KiB, and so takes a span of 320 KiB with its alignment. After it was freed, a page of the cache or of
a medium size class (256 or 512 KiB) took its address, and left 64 to 192 KiB that nothing needed. The arena thus overflowed at a live heap of 453 MiB, and
the tests with large buffers started 20 MiB from the limit. Aligned blocks between 128 and 512 KiB now take a multiple of 256 KiB, and those remainders fell from 20 MiB to 0.

- Returning freed blocks outside of the arena to the system was rejected after a measurement: their reuse costs 535 us of page faults for each MiB, instead of 12.
- Returning the arena's free spans would split its huge pages, and a lower target for the heap would shrink the cache. Neither was built.

**A race in the test.** Its 100 reader threads started after the node had resumed, the last up to 2.7 s late. The node disconnects a client that reads nothing for 1 s
while the output memory is full. With six copies on two busy CPUs, 2 of 12 runs failed so. The threads now start during the pause, and 0 of 24 failed.

**Slow readers were disconnected.** The node took a completed send as the sign that a client reads. Linux completes one only when a third of its buffer of up to 4 MiB
is free, so a client that steadily read 550 KB/s counted as stalled. The node now asks the kernel when it last transmitted data, before it disconnects.
`test_slow_readers_stay_connected_while_output_memory_is_full` failed 3 of 3 runs before, and passed 24 of 24.

### Results

Peaks in MiB of the node with the full cache, in development builds, on a machine with a load average of 40 to 120 on 32 CPUs. The versions ran at the same time on the same CPUs.

| Copies | Version | Runs | Above the limit | Minimum / median / maximum |
|---|---|---|---|---|
| The whole file, four on two CPUs | Before | 24 | 1 | 542 / 550 / 628 |
| | The input budget alone | 6 | 0 | 548 / 553 / 566 |
| | Both changes | 24 | 0 | 518 / 529 / 537 |
| The tests of that node, six on one CPU | Before | 27 | 4 | 510 / 540 / 608 |
| | Both changes | 27 | 0 | 507 / 522 / 540 |

The input budget alone ran in a series of its own, beside six runs of the old version, which peaked at 550 to 569. One of the 24 runs with both changes failed by the race in the test.
The peaks of the tests with other nodes did not change.

With six copies on one CPU and a load average of up to 140, the node disconnected a client of `test_many_large_uncached_reads` in 8 runs before and in 9 after, both without the fix for slow readers.
In a repetition, 46 of 53 such connections had accepted no data for 1 s or more, because the test's own threads got no CPU. That disconnection is intended, and remains.

Lookups in datagrams do not pass through this code. For cached lookups over TCP, the socket functions took about 1% of the core's samples in both versions. CPU time
per lookup differed by at most 7%, in both directions, in eight simultaneous pairs, which is the noise of that machine. An ingest with 40 MB in flight on 200 connections cost 3 to 6% more CPU time
per write in three pairs, which may be the smaller receives.

A connection still costs its one queued request, and with TLS a record before and after decryption. The same burst from 2,000 TLS clients took a node of 128 MiB to 218 MiB, against 268 before.

## Why a node reaches 104% of its budget

A rolling restart of the fleet shape peaked at 104%. One run of the same instrumented build repeated it on 3 nodes x 1 core of 512 MiB, with the same data per node.
The restart itself added nothing: at 10,000 operations/s per core, the restarted nodes peaked at 507 MiB. The preceding 40 s of saturation, while the cache filled, gave 526 to 532 MiB.
The fleet's restart was overloaded too, so that is its likely cause. The node with the highest peak had:

| Part | MiB |
|---|---|
| Live heap, which is below its target of 469 | 438 |
| Free blocks in the allocator's pages, 17 of them among the blocks of resident runs | 39 |
| Free spans under 256 KiB | 16 |
| Other free spans | 8 |
| Code, stacks, other threads' heaps, and about 1 for the instrumentation | 27 |

So the heap's target leaves less room in the arena (11 MiB) than the allocator wastes under this load. That is within the limit of 111%, and was not changed.
The rounding of aligned blocks does not remove the small spans of this workload. Their source was not determined.

**One overload still exceeded the limit.** With the input budget and the rounding, nodes of 2 x 256 MiB peaked at 575 MiB in 60 s at three times their rate, on a quiet machine.
The limit is 570, and the heap had 444 to 476 MiB. That run was not instrumented. The allocator's waste above, with a heap near its target, would explain it.
