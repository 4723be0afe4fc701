# The allocations that clients and peers control

The rule: reserve memory before keeping it across a suspension, free it before waiting for more, and limit each queue for its whole core.
A request still holds its admission permit while it waits for result or counter memory. Their holders never wait for admission, so there is no cycle.

## Inventory

It was made by reading the code. Shares are of a core's budget.

| Allocation | Bound | State |
|---|---|---|
| Handshake frames, socket input, large frames, queued requests | 1 MiB, 1/64, 1.25 frames, 1/64 | Held |
| A connection's one queued request and TLS record | About 45 KB for each connection | **Open.** The ciphertext is now freed earlier: 2,000 clients peak at 166 MiB instead of 189, on an empty core of 128 |
| Syntax trees and plans | 300,000 lexemes, and a term for each KiB of the budget | Bounded for each statement, but not charged to its permit |
| Prepared statements | 1/64 | Held |
| Key products, clustering ranges, expanded mutations | 16 MiB each, and now the permit | [Fixed](../bugs/overload/underestimated-requests.md) |
| Keys of a batch's statements that produce no mutation | Had none. Now 64 MiB and the permit | Fixed, without a test |
| The ranges that each read of an `IN` wave copies | Had none. Now part of the wave's reservation | Fixed, without a test |
| The lists that a write reads | 16 MiB, and now the permit | Fixed, without a test of its own |
| First results, views and pages | The permit | [Fixed](../bugs/overload/underestimated-requests.md) |
| Results inside a round, and their copies after a mismatch | 1/32, and [1/64](../bugs/overload/blocked-requests-hold-result-memory.md) | Fixed. Without a factor for the copies, 19 mismatches of 300 KB held 60 MiB |
| Results of `IN` waves, unpaged results | 1/32 each | Held. A wave learns of an underestimate only after its reads |
| Unsent responses | 1/32, from 128 KiB on a connection | Held. A backlogged connection now also discards underestimated responses from 16 KiB |
| Counter rounds | The same | [Fixed](../bugs/overload/counter-rounds-exhaust-memory.md) |
| The reads of a counter deletion | 1 MiB for each request | **Open**: not charged to its permit, and not reproduced |
| Blocks that a repeated read retains | Three times its result, and [4 MiB](../bugs/overload/deleted-heads-starve-grouped-reads.md) | [Fixed](../bugs/overload/grouped-reads-retain-the-partition.md) |
| Disk buffers, snapshots, unfinished writes | 1/32, the memtables' size, 1/32 | Held |
| Memory that waiting misses lend | Their own permits, up to three pools | [Fixed](../bugs/overload/lent-memory-exceeds-limit.md) |
| Internode calls in send queues | 1/4 for all connections | Held |
| Internode responses | Four times a connection's share, or 1/8 if that is more | [Fixed](../bugs/overload/responses-for-a-paused-coordinator.md) |
| Payloads of internode handlers | 32 MiB, whatever the budget is | Held |
| HTTP requests | 256 of 64 KiB | Held |
| Indexes, the schema, a row that appends have grown | None | **Open** |

## The campaign, and what still exceeds the limit

`test_overload_campaign.py` asserts the kernel's peak of resident memory. It uses no cgroup, which would need root and would also count the kernel's buffers.
Peaks in MiB of three nodes, in single runs of development builds on a busy machine. The load changed slightly between the rows.

| Budget, storage share | Limit | Before these fixes | After |
|---|---|---|---|
| 256, 50% | 301 | 354 to 369 | 284 to 285, which is the arena and the program |
| 128, default | 166 | 230 to 260 | **197 to 215** |
| 128, 40% | 166 | | **173 to 178** |
| 512, default | 570 | | **575 to 624** |
| 1,024, default | 1,107 | | 1,057 to 1,095 |

A temporary build listed mimalloc's pages at each new peak. With 128 MiB, the live heap stayed at 123 to 146 MiB, near its threshold of 128, in up to 169 MiB of pages.
Eviction freed blocks of 20 KB but few pages: 56 MiB of medium blocks were left in 87 MiB. The measured heap then admitted buffers of over 512 KiB, which took new memory.
With 512 MiB, the heap reached 490 to 520 MiB against a threshold of 487, and pages and free spans added 40 to 70.

| Attempt | Peaks | Verdict |
|---|---|---|
| Lower both thresholds by 36 MiB, with 128 | 158 to 170 in two runs | Marginal, and it takes most of the cache |
| Resize the cache as soon as the heap is exhausted, with 512 | 581 to 606 | No gain |
| The same, and a target of 75% for the next 30 s | 568 to 573 | Marginal. The cache fell from 290 to 120 MiB during the overload, which adds misses when they hurt most |
| That, with both thresholds lowered by 24 MiB, with 256 | 292 to 298 | The same cost |

These were patches of a few lines in the temporary build, and none was kept. A fix probably needs a region of its own for large buffers, taken from the cache's share.
That guess was wrong: [returning free pages](../bugs/overload/fragmentation-exceeds-memory-limit.md) fixed it.
