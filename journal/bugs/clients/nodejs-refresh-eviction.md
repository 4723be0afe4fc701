# A Node.js request never ended after 2,048 statements with an altered user type

**Found by** an independent model that tested clients. Release 0.2.0 does not have it, but stores null for new fields.

**Symptom.** A client executed distinct statements that bind a user type which had once been altered. From about the 2,100th on,
some got `Unprepared` forever, and the driver repeated them without a timeout.

**Cause.** `MarkerRefresh` tracks 2,048 statements per connection. It evicted the least id before each lookup, which could be the
statement being refreshed.

**Fix.** It evicts only after an insertion, and takes the least recently used entry. Cost: one scan of the entries for each new statement past the limit.

**Still open.** A batch, or concurrent batches of one connection, with over 2,048 distinct such statements evict each other's entries.
No fix was tried: a higher limit only moves the bound, and uses uncharged memory on every connection.

**Tests.** `MarkerRefreshTest.NodejsExecutesMoreStatementsThanAConnectionTracks`, and the expected failure `MarkerRefreshTest.KnownIssueBatchOfMore*`.
