# A refresh halved the size limit of a logged batch

**Found by** an independent model that tested aliases.

**Symptom.** A batch of 7.2 MB succeeded before step 1, and was refused after it.

**Cause.** The record had a copy of each mutation for each table.

**Fix.** `encode_batch` stores a reference instead of a copy, with a map of the column ids that differ. Decoding needs no schema, so it works after a table is dropped.

**Cost.** A new encoding from feature level 6. Before that, the limit is unchanged.

**Tests.** `AliasStatementTest.LoggedBatchHasTheSameSizeLimitWithTwoTables` and `BatchEncodingTest.*`.
