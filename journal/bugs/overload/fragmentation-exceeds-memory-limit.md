# Fragmentation took a node beyond its memory limit

**Found by** the overload campaign, which a model wrote. [Earlier attempts](../../design/controlled-allocations.md#the-campaign-and-what-still-exceeds-the-limit) lowered the heap's thresholds, and were marginal.

## Cause

The cache and admission followed the allocated bytes. The allocator never returned memory, and mapped more whenever no free span was large enough.
A listing of its pages after a campaign on 512 MiB showed 367 MiB of blocks in 406 MiB of pages, and about 120 MiB of resident free spans.

## Fix

The node reads its resident memory from the kernel. Above a threshold, 1/32 of the budget or 12 MiB below the limit, it takes three measures:

- A freed block from 16 KiB loses its pages, so an eviction frees resident memory however small its pieces are.
- A core allocates the free spans of its heap, discards their pages, and frees them. It owns each span meanwhile, so it needs no knowledge of mimalloc's structures.
- The cache shrinks by the excess. It may grow again a second later.

After a third of the remaining distance, the heap counts as exhausted. Neither that nor the shrinking applies to a heap under half of the budget, which is not the cause.

## Results

Peaks in MiB of three nodes in the campaign, with the default cache. Development builds on a machine with a load average of 20 to 80; one run for each range, unless stated.

| Version | 128 (limit 166) | 256 (301) | 512 (570) | Heap with a refilled cache after the load, of 128 and 512 |
|---|---|---|---|---|
| Before | 208 on the first node | | 575 to 624, in earlier runs | |
| Freed blocks, and a resident target an eighth of the budget lower for 30 s | 159 to 162 | | 546 to 547 | 55, without the refill |
| Freed blocks and the cache, with one threshold 4 MiB or 1/32 below the limit; two runs | 163 to 165 | | 556 to 559 | 70 and 370 to 435 |
| With the sweep of free spans, and eviction only after it | 164 | | 556 to 559 | 80 and 440 |
| The sweep beside the eviction, at least 6 MiB, and exhaustion after half of that | 161 to 163 in two runs, but 161 to 168 in twelve more, of which two failed | 294 to 296 | 554 to 558 | |
| **At least 12 MiB, and exhaustion after a third** | 155 to 161, twelve runs at a load average of 150 | | | |

Three nodes of 2 x 256 MiB, offered 200,000 operations/s of `bid-lookup` for a minute, peaked at 543 to 553 MiB in one run; an earlier overload had reached 575.
Sixty unpaged results of 12 MB beside a full cache of 512 MiB peaked at 555 MiB instead of 592, in one run each. One such result allocates more than the
margin at once, so the manual keeps that exception.

- **Wrong guess: a reserve after the first excess is cheap.** Filling the cache of a 128 MiB core reaches the threshold without any overload, and the reserve then cost a third of the heap.
- **Wrong guess: discarding freed blocks suffices.** It holds the limit, but mimalloc reuses the discarded spans while resident ones stay free, and the cache paid for those.
- A sweep took up to 1.2 s on the busy machine, so eviction does not wait for it.
- Returning the gaps between the pages that `mi_heap_visit_blocks` lists was rejected on paper: one unlisted page would be destroyed.

## Cost

Below the threshold: a comparison in each allocation and release, and about 100 reads of `/proc/self/statm` a second on a busy core. The cache has its former size.

Above it, discarded pages must be faulted in again, and their huge pages are split. The process then disables new huge pages for good, because `khugepaged` would fill the gaps again.
The CPU time that this costs was not measured. The benchmarks reached 103% of 512 MiB and 112% of 256 MiB, below the thresholds of 108% and 113%. With 128 MiB they reached 127%, above its 121%.

**Tests.** `test_overload_beside_the_default_cache_stays_within_the_memory_limit`, and `RuntimeTest.FreeSpansReturnToTheKernelNearTheMemoryLimit`.
