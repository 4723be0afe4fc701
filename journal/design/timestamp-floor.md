# The timestamp floor

**Problem.** A write that arrived after the purge of a newer tombstone revived the row, so a `QUORUM` read returned a value older than an
acknowledged deletion. With `gc_grace_seconds = 0` that took 13 minutes and no fault. The [first analysis](../bugs/purging/write-after-purge.md) concluded
that no fix exists. It assumed that a backfill must always be accepted, but an explicit error is allowed and a wrong answer is not.

## Which writes to refuse

These options were compared by reasoning. Only the last was built.

| Rule | Result |
|---|---|
| Any timestamp over a fixed age | `USING TIMESTAMP 1` fails in every table, even one without deletions |
| Up to the newest purged tombstone or expired cell | With `gc_grace_seconds = 0`, one null puts the floor 13 minutes in the past. A refresh at 03:00 with midnight's timestamp fails, even by its own nulls |
| A record or filter of purged keys | It grows without a bound, and keeps a trace of erased users |
| Up to the newest purgeable tombstone, and at least `max_write_age_seconds` old | Chosen. Younger tombstones stay, so the refresh succeeds and is hidden where it must be |

## Who refuses

| Option | Result |
|---|---|
| Replicas, from their purge state | Each write is parsed once more on each replica. A coordinator that is no replica cannot check a batch before it logs it |
| Coordinators, with a lease on the metadata log | No change to rounds, but old timestamps need the metadata quorum, also at `ONE` |
| Coordinators, after all nodes have acknowledged a floor | One down node stops the purge of tombstones everywhere |
| Coordinators, and replicas refuse an outdated schema | Chosen. That check existed. A write costs one minimum and one comparison more, and is parsed only if it is at or below its table's floor |

A raise is an ordinary schema change, which needed no new log command. Drivers see a new schema version and no event.

**A wrong guess.** The plan was to use a floor after one round that all replicas began with it. That is too early. A replica accepts a late write just
before it installs the floor. The round delivers it, compaction drops it with the tombstone, and catch-up replays it again: it is seconds old, so the fence admits it.
A round therefore confirms only the floors that were installed before its horizon. Batch log replicas count too, since a logged batch is checked once.

**A second one.** A replica with a rolled-back disk lacks the floor, coordinates a write at `ONE` for itself, and replays it to the others.
An unverified replica now refuses values older than the purge margin until a log barrier has succeeded. The first version compared with `max_write_age_seconds`,
but the old disk may lack a change of that option too. So a refresh with old timestamps cannot count on a replica that has restarted and reaches neither its witnesses nor the metadata leader.

Repair, streaming and snapshots omitted whatever was before the horizon. They must keep tombstones above the floor too, or a rebuilt replica shows the late write.

## Finding the floor

Compaction could report the tombstones that it had to keep, but each would be rewritten twice, and the garbage estimate would count tombstones that cannot go.
SSTable format 5 instead has a histogram of tombstones by deletion time, with each bucket's highest timestamp: 24 bytes a bucket. An older file
counts its tombstones as garbage, is rewritten for that reason, and then has the histogram. Memtables are not examined.

## Costs

- With `gc_grace_seconds = 0`, tombstones stay for 10 days instead of 13 minutes, unless `max_write_age_seconds` is lowered too. Reads of such a partition pass them.
  The data that they cover and expired cells leave as early as before.
- With the defaults they stay for up to about 2.3 days longer (calculated): a day between raises, and a bucket of an eighth of their age.
  The keys in a `DELETE` can be erased that much later.
- A backfill that is older than a purged deletion of *any* key of its table is refused. So are version numbers used as timestamps, unless the table keeps its tombstones.

## Tombstones that were purged elsewhere

The first version left no floor for what 0.3.0 had purged, nor for what a snapshot omits. A late write revived the row in both cases; a test with the released binary showed it.
A snapshot of this release has the floors in its schema, so a restore copies them. For earlier releases only a bound is known. These were compared by reasoning:

| Floor of a table from an earlier release | Result |
|---|---|
| `max_write_age_seconds` before the upgrade | Unsafe with a shorter `gc_grace_seconds`: a deletion from an hour ago is already purged |
| The time of the upgrade | Safe and the simplest, but every table refuses a refresh with midnight's timestamp on that day |
| None if the table's first write is recent | The first-write times of 0.3.0 are not trusted: the upgrade sets them to 0 |
| None for timestamps that are not Unix microseconds | A purged deletion with version 100 no longer hides version 99 |
| The highest horizon at which any node may have purged, plus the 72 hours by which a timestamp may lead | Chosen. It includes the horizons from before a raise of `gc_grace_seconds`, and the times of restores |

The estimate is kept apart from the exact floor. It lets nothing be purged, so the operator can disable it at any time, and must for a table with version numbers.
A new table option could be set only after the upgrade, when that table's writes already fail. The switch is therefore an entry of `tombstone_gc`, which 0.3.0 stores without a check.

A node purges by the old rule until it has applied feature level 5, so the estimate is a second log entry, made from the answers of all nodes. Between the two, coordinators refuse old timestamps.

The estimate is capped at one margin before the present, or a table with `gc_grace_seconds = 0` would refuse every write for three days. A deletion that was dated after
the upgrade, and that 0.3.0 had already purged, therefore does not hide later writes with a lower timestamp. It did not in 0.3.0 either.

## The tombstones of moved keys

`LegacyKeyMover` deleted a moved partition with a timestamp 72 hours ahead. No client writes that key again, so it hid nothing by mistake. But its purge raised the floor of a table
whose user had never deleted, and a table with version numbers would have refused all writes from 13 days after the upgrade. The tombstone now has a reserved timestamp, which needs and raises no floor.
Never purging it would have been simpler, but would have kept the key of an erased user for ever.

## A late write below an expired cell

It stays visible after that cell's purge, and this is the defined behavior. An expiry is no client's deletion: CQL keeps the expired cell for `gc_grace_seconds`,
and after that the write equals one of a key that never existed. Refusing it would put the floor of every TTL table one TTL in the past.
`LateWriteTest.ExpiredCellHidesAnOlderWriteOnlyUntilItsPurge` asserts both halves.

## Batch records that a round has passed

A record that was only on a superseded disk was applied if a round had passed it by less than `gc_grace_seconds`. Its timestamps could be older than that,
and a change of the option in mid-replay dropped the rest of a batch. A round passes a batch only if it is complete or has not begun, so every passed record is now dropped.
An earlier attempt failed because rounds of 0.1.0 also pass batches that have begun. Such peers are no longer supported, and a cluster of 0.1.0 must complete its batches before it is stopped.

**Tests.** `TimestampFloorTest.*`, `DeletionFloorTest.*`, `LoweredWriteAgeTest.*`, `InheritedFloorTest.*`, `BatchPurgeTest.*`, `test_estimated_floors.py` and `test_write_below_a_purged_deletion_is_refused`.
