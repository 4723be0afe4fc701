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
partitions keep the old behavior, and the guarantees say so. It cannot affect a `QUORUM` read after a batch
was acknowledged at `QUORUM`, since one of its replicas has stored the batch as one mutation. For other batches,
a monotonic read of a slice would have to copy a partition of any size before it answers, because the rest of
a batch may be anywhere in it.

Reading the whole partition on every mismatch would slow down the hottest keys, whose mismatches are
nearly all writes in flight. So the replicas are first asked again after their next sync, which a repair
write would have waited for too. Such a mismatch now writes nothing.

## Reads must not split one either

A recorded history under load had half of a batch in 510 of 8.0 million operations, without any fault.
When two replicas differed under `LIMIT` or `GROUP BY`, reconciliation ended the result early, and the
query continued from there in a later round, after further writes.

| Option | Result |
|---|---|
| Widen the read only if no live row remains (before) | One response holds two states |
| Read the whole partition after every short result | Not built: 256 KiB for a `LIMIT 1` |
| Restart the slice with 8 times the limit, without grouping | Chosen: 0 in 1.8 million operations |

Without grouping, a partition above 256 KiB can yield fewer groups than the first round did, so the
longest result is kept, and the query continues as before. The first version of this fix would have
repaired half a batch: repair took the result for the whole partition whenever the *replicas' answers*
were whole. That was already wrong for a `LIMIT` that only their merge reached.
