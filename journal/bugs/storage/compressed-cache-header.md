# The row cache parsed compressed bytes as a header

**Found by** an independent model that read the storage engine's code; reproduced only in a unit test.

**Symptom.** If a partition was cached and compressed while a grouped read loaded it, that read parsed arbitrary bytes, and evicted it.

**Cause.** `insert_heads` read the header without decompressing the entry.

**Fix.** It finds the entry as the read path does, which decompresses it.

**Cost.** None.

**Tests.** `RowCacheTest.InsertionOfHeadsReadsTheHeaderOfACompressedPartition`.
