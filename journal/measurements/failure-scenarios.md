# Restarts, slow disks and large partitions

Single runs at quarter scale, while other CPUs were compiling. At 60,000 operations/s the healthy control was then
2 to 8% late on tmpfs and up to 35% on the disk, so several runs showed nothing and counters had to decide.
`hot-keys.md` and `dropped-tables.md` have the other scenarios.

## Rolling restart

The guess was a cold cache. It was partly right: the list held about 10,000 of a core's 28,000 cached keys, and the
node served while it loaded them. The list is now complete after a drain, the node loads it for up to 5 s before it
serves, the client reconnects on the status event, and two replicas share a stopped one's keys.

| On tmpfs | Operations/s | Late reads |
|---|---|---|
| Before | 40,000 | 0.39% |
| These four changes | 40,000 | 0.55% |
| These four changes | 60,000 | 2.04% |
| Also less replay, no fallback after a short disk stall, and cache compression | 60,000 | 0.66% |

**The four changes showed no gain on tmpfs**, where a miss is cheap, and were not compared alone on a quiet disk.
They stay because a node must serve with a warm cache. The larger cost was replay: 475,000 writes in 3 s, eight times
what the nodes had missed (`catch-up.md`). Eight concurrent loads per core gave a second with 6.5% late reads on
the disk that the nodes share here, so there are four.

## Slow disk

A node with a throttled disk left 2 to 4% of reads late, second after second. The client avoids a connection at 10%
late reads, and the node's own detector probes its disk again after at most 320 ms, so probably each kept the other
from finishing the job. The new signal needs no probe: a coordinator sees its writes reach a quorum while its own
sync is still pending. It also does not fire when all disks stall together. At 15,000 operations/s, late reads by
second were 0.1, 0.1, 0.0, 0.1, 4.2, 3.6, 2.2, 1.9% without it, and 6.9, 0.0, 0.0, 0.2, 0.0, 0.0, 0.0, 0.0% with it.
The first second's 6.9% did not recur (1.2% at 50,000), and is unexplained. Both detectors were later replaced: see [replica-score.md](../design/replica-score.md).

## A partition of 1 GB

The stall detector's backtraces named three causes, with partitions of 500 and 600 MB:

1. Building the index's slots passed all blocks of one token in one step: up to 1.4 ms. It is now a binary search.
2. The index's arrays grew and shrank by copying megabytes: 0.9 ms. They are now copied in steps.
3. Allocation and freeing took up to 1.6 ms, while resident memory was 20 MiB above the arena. The allocator's
   decommitting of pages outside of the arena is now off.

Stalls over 1 ms went from 17 to 11 with the first two changes, and to 0 in a run with all three. That run had newly
loaded data, a lower rate and no memory outside of the arena, so it does not prove the third.

What remains is disk traffic. A partition is one file, so each rolling pass rewrites all of it: 3.5 GB to load
500 MB, at up to 256 MiB/s on each replica. A requested compaction now runs at a quarter of that, but only while the
rolling compaction is not behind. Splitting a partition over files, or leaving a huge one out of rolling passes,
was not tried.

## Scans

A background class that is behind its share got slices of up to 300 us. Scans have no backlog, and no longer get
them. On tmpfs only 0.03% of slices exceeded 150 us even before, so this gain was not measured alone. The two stalls
of one scan occurred within 4 ms on several nodes and in unrelated functions: the host had taken the CPUs, which the
guest counts as CPU time.

## An unexplained collapse

In one run at 50,000 operations/s, disk reads on all nodes went from 7 ms to 500 ms before any event, and stayed
there for the remaining 16 s. Other work may have used the disk, or the host throttled it. It did not recur.

## The harness

It ran unpinned, so its Python threads and admin commands could preempt a server core, and it filled the caches
for only the length of the control phase. The past-capacity scenarios now also require the other keys to hold.

## Tests of the known failures

| Case | Test | Scenario |
|---|---|---|
| 11 | `BacklogOnSlowDiskFailsNoWriteAndIsDelivered`, `DroppedBacklogRequestsRepairAlsoAfterRestart` | |
| 12 | `MemoryIsBoundedAndNoRecordIsForgotten` | `outage` |
| 15 | `TransferFollowsDifference` | `repair`, but of identical replicas |
| 24 | `test_quorum_read_reconciles_many_deletions_that_a_replica_missed`, with 40,000 rows | None for latency |
| 25 | `InsertionAmongWidePartitionsFreesBoundedMemory` | `wide-users` |
| 26 | `SharedReadsAreFreshAndMatchTheirOwnCommand`, `TieBreakerTest` | `viral-key` |
| 27 | `test_partitions_larger_than_memory_are_compacted_and_read_in_bounded_memory` | `large-partition` |
| 28 | `test_paging_passes_many_dead_rows` | `tombstones` |
| 29 | `ShedsExcessWithShortQueueAndStopsAfterOverload` | `overload` |
| 30 | `DeadNodeAndStalledDiskGiveExplicitErrorsAndRecoverUnaided` | |
| 31 | `test_all_connections_of_a_storm_get_in` | `connection-storm` |
| 32 | `PausedPeerCostsFewHedgesAndIsUsedAgain` | `frozen-node` |
| 33 | `test_rolling_restart_fails_no_request`, `RestartedNodeServesOnlyAfterItHasReloadedItsWholeCache` | `rolling-restart` |
