# A restore deleted live values, and showed expired rows

## How it showed

An independent model that tested the operator's tools extended the TTL of 20 values with their old timestamp, and restored a snapshot
after the first expiry: all 20 became null on all replicas. It also saw expired rows in scans during a restore. A model that tested
clocks restored on a node that was two hours ahead, and lost all values with a TTL of one hour.

## Cause

An expired cell must hide older versions that arrive from another node's snapshot, but the purge could remove it at once. So the restore
turned it into a tombstone of the present time, by the local clock. A tombstone outranks every live version of its timestamp.
Row markers got the present as their expiry, which made them live for a query that had started a second earlier.

## Fix

Expiring cells and markers are written unchanged, and each restore first stores a hold of the purge on all replicas of its tables.
The other options fell to counterexamples on paper:

| Option | Against |
|---|---|
| Write them unchanged, without a hold | A compaction between two restores revives the older value. |
| A tombstone one microsecond earlier | It loses to the same expired cell in the target, which is then purged. |
| Raise the expiry to a time that is past on all replicas, and mark the cell as never live | It depends on clocks, and protects for only `purge_margin_s` if `gc_grace_seconds` is 0. |

The last one is used while a replica runs a release without holds.

At first the confirmed time dated a hold. An independent model that tested the change noted that this time lags after an outage of all
nodes, and later jumps. A unit test showed that the hold then ended early. The median of the compared clocks now dates it.

## Cost

A restored table keeps its tombstones and the keys of expired cells for at least one day. `purge_state` has format version 2.
If half of the clocks or more are ahead during a restore, its hold is longer by their error, until a [reset](hold-from-fast-clocks.md).

## Tests

`RestoreTest.ExpiredVersionDoesNotDeleteOneWithALaterExpiry`, `FastClockDeletesNothing`, `ExpiredRowIsDeadForAQueryFromBeforeTheRestore`
and `DeadDataHidesOlderValuesAfterARestartAJoinAndAPurge`; `PurgeHoldTest.*` and `RestoreHoldTest.*`.
