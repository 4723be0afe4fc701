# `IN` omitted a partition whose decimal key equals another

**Found by** an independent model that tested the clients.

**Symptom.** `1.5` and `1.50` are two partitions. `WHERE k IN (1.5, 1.50)` returned one of them, and a `DELETE` with that list left the other.

**Cause.** The candidates were made distinct by value, but the token comes from the bytes.

**Fix.** Candidates of a partition key are distinct by their bytes, and are still ordered by value. Clustering keys, filters and collections compare values, and so keep the old rule. The fix has no cost.

**Test.** `ModificationTest.InSelectsEachPartitionOfEqualDecimals`.
