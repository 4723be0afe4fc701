# Repair must not split a batch

**Problem.** An independent check saw one of the two rows of a one-partition batch in a read at `ONE`,
just after a partition healed. Reading the code found five ways to that result:

1. Read repair wrote only the slice that was read.
2. Repair and read repair cut what they wrote into mutations of 16 KiB.
3. A repair chunk ended inside a partition.
4. What came from two peers was stored as two mutations.
5. A replica passes a repaired row on to the others. What B lacks need not be a whole batch for C: B may
   already have a later version of the batch's other row.

Stored rows do not say which write they came from, so the only unit that is always safe is the partition.

| Option | Verdict |
|---|---|
| Refuse reads of a partition while it is being repaired | It must survive a crash, and blocking read repair needs that very replica in its quorum |
| Apply the difference in descending timestamp order | Wrong for a batch whose statements have their own timestamps, and needs a pass over the partition for each step |
| Stage the difference in an SSTable | No size limit, but pending writes are tracked by log position, and a read cannot wait for 1 GB |
| One mutation for each partition, up to a size | Chosen |

The limit is 256 KiB, because that mutation is merged, hashed and applied without yielding. Larger
partitions keep the old behavior, and the guarantees say so.

Reading the whole partition on every mismatch would slow down the hottest keys, whose mismatches are
nearly all writes in flight. So the replicas are first asked again after their next sync, which a repair
write would have waited for too. Such a mismatch now writes nothing.
