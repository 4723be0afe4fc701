# A large replay briefly doubled a list

**Found by** reading the code, and reproduced in the simulator: reads of the added table returned `[7, 6, 7]` between `[6, 7]` and `[7]`.

**Cause.** The replay of a late batch keeps 1 MiB of overriding items for its final write, and stores the rest first. Until the final write brought the tombstone, a copied list element stood beside its loaded version.

**Fix.** The replay holds up to 1 MiB for each partition. If the record has no space for those items and they have list elements, it stores them together with the partition's whole write, so a partition
of one page changes atomically. A further page comes with the statement's changes of the lists in that page, so each list goes directly to its final value. Items without list elements are stored as before.

| Option | Verdict |
|---|---|
| Only the changes of the lists, in all early writes | A small partition of a large batch would show one list changed before its other rows. |
| Keep all list elements in the record | Its size would have no limit. A record of 8 MiB had already failed concurrent reads. |
| The [staged copy](../../../docs/internals/repair.md#large-partitions) of large partitions | It needs all replicas and a stable ring, and is in a layer above the replay. |

**Cost.** Such a part is applied before the extended record is stored, so the replay first copies the record to the batch's other keyspaces. One race remains, by reasoning: a record that first reaches a quorum
between the check and the commit of the old table's removal is discarded, even if such a part is stored. Before the fix, the same race left the doubled list.

**Tests.** `LateBatchReplayTest.CopyOfALargePartition*` and `SmallPartitionsWithLists*`, and `OverridingItemsTest.ItemsWithTheChanges*`. `LateBatchReplayTest.KnownIssueRemoval*` shows the race by committing the removal without the check.
