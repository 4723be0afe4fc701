# A sorted result of 200 KB was refused as too large

**Found by** an independent model that compared query results with Cassandra's.

**Symptom.** `WHERE user_id IN (200 users) ORDER BY time DESC LIMIT 100` failed with "exceeds the limit of 33554432 bytes".

**Cause.** The page held `LIMIT` rows of every partition before its one sort, and all of them counted toward the limit.

**Fix.** The page is sorted and cut to `LIMIT` whenever it reaches one and a half times the limit. It fails only if what remains exceeds the limit.
The margin keeps a result just below the limit from being sorted after each row.

**Test.** `SelectTest.SortedPartitionsNeedMemoryOnlyForTheLimit`.
