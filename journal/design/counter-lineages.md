# Counter lineages

**Problem.** A base hides every version of the shards below it. That is right only if the leader has seen their last versions. After a rollback or a lost disk, a snapshot or the old disk has later ones, or a base of its own.
Four bugs had that cause: in a [rebuilt cluster](../bugs/counters/restore-into-rebuilt-cluster.md), after [disk images](../bugs/counters/restore-after-disk-images.md), after a [lost disk](../bugs/counters/restore-splits-batch.md) and beside a [slow clock](../bugs/counters/slow-leader-folds.md).

Only the last option was built.

| Option | Verdict |
|---|---|
| Hash the cluster id into the group id | Covers only the rebuilt cluster |
| Refuse restores into the snapshot's own table | Safe, but the increments from before and after a rollback could then never be combined |
| Merge the two histories during the restore | Impossible once both have folded, because a base does not record what they have in common |
| Generations from the clock, and folds across processes only after `gc_grace_seconds` | Bounded growth. But a static total needs folds within a process, which would need a second kind of base and a new merge rule |
| A new group for each process | Simple, but every restart grows every counter for good |
| **A new group whenever the store may have lost something** | Chosen. The position file already proves the opposite after a restart of the process |

[The first design](counters.md#folds-can-split-a-statement-too) had rejected new groups after a rollback, because they miss one that no witness detects, and an image of a peer.
Treating every reboot as a rollback covers the first. Ending the lineage when a process exits with an unsynced total covers the second: otherwise no peer has anything that the leader lacks.

The new groups start at the time of the lineage's first process, and not at the horizon. Otherwise a deletion that the rollback had lost would remove them when it is restored.
The first idea was to use the start of each process, which needs no stored time. But for 13 minutes after each restart, every statement on an old and a new counter would then be raised.

Folds no longer wait for the purge horizon, which had taken 10 to 13 minutes after each start.
Incarnations remain, although a lineage could continue its shards. With them, a wrong verdict of the position file cannot overwrite an acknowledged total.

## Other tables

A restore into another table id lowers the timestamps by 2^52. The alternative was to start all groups after the creation of their table. That depends on clocks,
and does not protect a table that is older than the snapshot. The shift is repeated with each restore, because a restored table's own cells must stay above those that it had restored.
It starts with feature level 6, since snapshots that two releases restore must get equal timestamps.

## Costs

- A counter in use gains 55 to 85 bytes for each lineage that leads it, and up to 500 with many row sets. With three leaders that reboot monthly, that is 2 to 3 KB a year. The upgrade starts one too.
- A lineage also ends with a crash under counter load, and with each restart if `runtime_directory` does not outlive the container.
- A client whose clock is before the leader's boot could at first not delete its own increments. So the lineage's start is lowered for its requests, by their lag rounded up to a power of two. A restored deletion after that time then removes the group, as it would remove that client's write to any other table.

## What remains

A timed-out deletion that only a snapshot has could [split a later batch](../bugs/counters/restore-splits-batch.md) when it is restored into its own table. That restore is refused, because these remedies fail:

- Dropping the restored tombstones that the table lacks would keep deleted totals after a rollback of all disks. Telling the two cases apart needs the time of each shard's last increment, and races with new ones.
- Ending the lineages of all replicas whenever one loses its disk would triple the growth. It also needs a durable record of that event, for replicas that are down, and misses a rollback that no witness detects.
