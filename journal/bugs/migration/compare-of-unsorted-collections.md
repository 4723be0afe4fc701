# `migrate compare` reported correctly copied rows as different

**Found by** an independent model that tested clients.

**Symptom.** The Python driver wrote a user type with an unsorted `dict` to Cassandra. After `copy`, `compare` reported `different value`, or for a key `only in the target`. The documented remedy then
deleted the only copy, and its tombstone defeated each later `copy`.

**Cause.** Cassandra stores a bound tuple or user type as it arrives, and widecore sorts its sets and maps. `compare` compared bytes, and looked the sorted key up in the source.

**Fix.** Values that differ are normalized on both sides and compared again. A row of the source needs no more, because the target normalizes the bound key. A row of the target whose key has a
collection, tuple or user type, and which a lookup does not find in the source, is reported only after a scan of the source has found no other form of its key. That scan starts after the row was read, so it includes
the row's dual write. The checkpoint does not pass an unresolved row.

Matching normalized keys within the traversal was rejected: two forms of a partition key have different tokens.

**Cost.** For a clustering key the partition is read again. For a partition key the whole source is, sequentially, once for each million such rows, whose keys stay in memory.

**What remains.** Two rows of Cassandra whose keys differ only in that order have one key in widecore, so `copy` merges them; `compare` shows it unless their values are equal. In the other direction, a copy
adds a sorted key beside the unsorted one of a dual write. Storing keys as they are bound would change the identity of existing rows.

**Tests.** `test_compare_ignores_the_order_of_a_nested_set`; `test_copy_keeps_rows_whose_keys_differ_in_the_order_of_a_set` is an expected failure.
