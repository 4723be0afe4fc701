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

## An overload that still exceeds the limit

On a busy machine, `test_memory_limit.py` sometimes fails its limit of 570 MiB, mostly when 2,000 connections send at once. This is **not fixed**.
The table has the peaks after that load, with eight to twelve copies of a shortened test running together.

| Version | Peaks in MiB |
|---|---|
| `1d1e4b7d`, before the changes below | 579, 550, 541, 598 |
| Smaller arena; the cache borrows at most a third of the resident share | 562, 559, 604, 604 |
| Whole arena; a third | 549, 582, 568, 592 |
| Whole arena; a half | 564, 564, 605, 561 |
| The same, and the cache shrinks as soon as the heap is exhausted instead of once a second | 583, 575, 551, 593 |

Three guesses were wrong or unproven. The smaller arena was blamed and reverted, and then restored. The cache's borrowing was limited to a half, which stays as headroom, without a measured gain.
Shrinking the cache sooner changed nothing, and was dropped. The next guess is the input of the sockets: its limit follows the admission queue, which can be short while thousands of readers wait for the CPU.
A limit on a core's unread input would test that.
