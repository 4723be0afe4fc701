# Counter timestamps

**Problem.** A shard keeps its first timestamp, so the counters of one batch had different ones, and a [deletion could split it](../bugs/counters/deletion-splits-batch.md).
One timestamp for each batch would need a group for each batch. [Counter internals](../../docs/internals/counters.md#timestamps) describes the result.

The first four options were compared in models without shards or folds. The growth is that of a static total with 100 rows, of which one is reset every 10 s for an hour.

| Option | Split batches | Growth |
|---|---|---|
| Date deletions above the counters that a leader reads | 7,441 of 100,000 histories, against 17,898 | |
| Start new groups at the purge horizon | 8,684 | |
| Also give a statement the greatest timestamp of its counters, if that is recent | 0 | 36,014 permanent groups: the timestamp spreads through the static counter to every row |
| Take that timestamp only from tombstones | 0 of 30,000 | 461 permanent groups, one for each reset in the static counter. It needs a limit, above which statements are refused |
| **The same, with the recent shards in one raised group that folds** | 0 in the 1,000 histories of `CounterSetTest`, with folds | At most 24 cells after 300 resets, of which 10 are unsettled at a time |

A limit would have ended a workload that ran for ever in release 0.4.0. But a base ignores the timestamps of the shards that it replaces. Once a raised shard is settled, every further deletion
covers it together with the older base, so the two can be merged. No format or merge rule had to change.
The limit now bounds only a rate: 16,384 unsettled shards, which is about 20 resets per second beside one static counter. Beside a dead replica nothing settles, so it bounds the resets of the whole outage.
One simulation reached the limit, got `Overloaded`, and had at most 3 cells once the horizon had passed. It took 16 s, so only the count is tested.

Three variants of the raised group were dropped by reasoning:

- Raised shards in the ordinary group would block its folds until they settle, so each reset would start 13 minutes of shared row sets.
- A raised group whose id has no timestamp would let a deleted base hide new shards, in a compaction that lacks the tombstone.
- Counted generations need a newer shard before a fold, so the last raised shards would stay for ever. With its timestamp as its generation, a settled shard is known to be finished.

Each statement has its own timestamp, also within one round or shared row set. One timestamp for a shared set would raise all statements after any deletion of a member,
and the unfolded shards would then keep the set shared.

## Old timestamps

A deletion below the settled limit could split a statement. The first version raised its timestamp. A tester then showed that [changing a timestamp](../bugs/counters/limited-deletion-timestamp.md) lets a repeated copy remove later increments, so such a deletion is refused.

## Checks

Seeds 1 to 3,000 passed with `--counters`, with about 9 folds each, against 1 before. Four planted bugs cover the levels and the timestamps, and directed tests catch each.
