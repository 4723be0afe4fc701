# Expired cells made tables with timestamps in other units refuse correct writes

**Found by** an independent model that tested the [purging of expired cells](older-write-beats-purged-expired-cell.md). It was a regression of that fix: release 0.4.0 had the same defect only for deletions.

**Symptom.** A table with TTLs and timestamps in milliseconds refused an event that was one hour late, whatever its `max_write_age_seconds`. One row that was dated a day ahead made it refuse all writes for a day.
One expired insert with a default timestamp, as from `cqlsh`, made it refuse all writes until a `TRUNCATE`. The same happened with seconds, and the last with version numbers too.

**Cause.** The bound of the floor was `now - max_write_age_seconds` in microseconds, which bounds nothing in a coarser unit.

**Fix.** `FloorCandidates` infers the unit of each statistics bucket from its magnitude, and scales the bound. A bucket in a finer unit than most of the table's bytes is measured in the unit of those, so a stray timestamp looks like a future one.
A floor that rises less is always safe: it only keeps tombstones.

The first version took the coarsest unit among the buckets with a later purge time. A further model showed that one row with `USING TIMESTAMP 1` and a TTL of a year then stopped all purging for that year.

The second version counted a whole bucket under the unit of its highest timestamp. A third model showed that one stray timestamp then outweighed 5,000 others. Each unit now has its own buckets, which needs no new format.

The third version still failed that model's case with few later deletions. The 5,000 were purged first, and the stray one was then the majority. A majority of what is not yet purged is the wrong evidence.
The floor now moves to a finer unit only for a bucket that is later than every known use of a coarser one. The evidence is the current floor, and the latest timestamp in seconds and in milliseconds of each SSTable,
live items included. A fourth model showed that the later writes may all be unflushed, so the memtables' highest timestamp counts too. The others are stored as buckets of size 0, so a table in microseconds has none. Timestamps that are over an hour ahead are ignored, or one of them would stop purging until its time.

Rejected on paper: to count the live bytes of each unit lets a backfill with a constant low timestamp stop all purging. To raise no floor outside microseconds keeps the keys of such tables for ever. To keep the floor below the lowest live timestamp lets one row without a TTL stop all purging.

**Cost.** Tombstones with timestamps in seconds or milliseconds now wait for `max_write_age_seconds` like the others. Those with version numbers from about 1.8 billion to 100 billion look like future seconds, and stay.
A table in microseconds whose floor has never risen keeps the tombstones from before a stray write in a coarser unit until a later one is due.

**What remains.** Each core decides alone. A stray timestamp still raises the floor if its unit has most of the deletions and expiring values on its core, and that core has no later write that is a time in a coarser unit. Version numbers above 10^9 can look like past times.

**Tests.** `TimestampFloorTest.WriteAgeAppliesToTimestampsInMilliseconds`, `StrayTimestampTest`, `CoarseUnitTest`.
