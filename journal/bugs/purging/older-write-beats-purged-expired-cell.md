# An older write became visible after a newer cell had expired and been purged

**Found by** an independent model that audited the documented limits, and reproduced by another. A test asserted it as correct, and the seeds with late writes used no TTLs.

**Symptom.** With `gc_grace_seconds = 0` and no fault, a cell with timestamp 2 expired and was purged. A write with timestamp 1 was then returned, although the same write was hidden before the purge.

**Cause.** An expired cell acts as a tombstone, but only real tombstones waited for the timestamp floor and raised it.

**Fix.** One rule for both: compaction purges nothing above the confirmed floor, and the SSTable statistics count expiring cells with the tombstones, so that they raise it. Values are still dropped 10 to 13 minutes after their expiry.

The file layout is unchanged. A file of 0.4.0 counts its expiring cells as purgeable, so compaction rewrites it once, and the new file raises the floor. A new format version would have bought only that one rewrite.
The value statistics had skipped the cells that were past `gc_grace_seconds`. They now count all of them. Otherwise a table whose floor does not rise would keep its expired values.

**Cost** (computed, not measured).

| Table | Keys of expired cells stay | Writes are refused if late by |
|---|---|---|
| 30-day TTL, default options | Up to one day longer than the 40 days before, so 2.5% more keys | 40 days |
| One-day TTL, `gc_grace_seconds = 0` | 10 to 11 days instead of one, unless `max_write_age_seconds` is lowered. The manual's recipe and the steady benchmark now lower it | 10 days |
| Version numbers as timestamps | For ever, like its tombstones | Never, with the documented `max_write_age_seconds` |

Cells that earlier releases have purged left no record. They are covered once the floor has risen for a later cell.

**Tests.** `LateWriteTest.ExpiredCellHidesAnOlderWriteUntilTheFloorRefusesIt`, and the seeds with late writes, which now use TTLs. `PartialPurgeTest` stores its late write directly, because a client's is refused.

**A regression of the first version.** An independent model upgraded an insert-only table with TTLs and version numbers as timestamps. The expiry of version 1000 raised the floor, and version 1 of every new key was then refused for good.
The cost table had assumed that such tables set `max_write_age_seconds`, but without deletions they never had to. Expiring cells with timestamps below 10^9 now get buckets that no floor reaches, so their keys stay instead.
The test is `TimestampFloorTest.ExpiredCellWithAVersionNumberRaisesNoFloor`. During the upgrade, each repair copies the expired keys that 0.4.0 has purged again.
The first threshold was the year 2000 in microseconds. A further model showed that this also kept the keys of tables with timestamps in milliseconds or seconds for ever (`ExpiredCellWithATimestampInSecondsIsPurged`).
