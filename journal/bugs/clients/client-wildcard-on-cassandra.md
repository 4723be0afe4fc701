# A prepared `SELECT *` of the C++ client returned another column on Cassandra

**Found by** an independent model that tested clients.

**Symptom.** After `ALTER TABLE ADD`, rows had the new column, while the statement's metadata did not. Separately, a batch of over 65,535 statements got a protocol error.

**Cause.** The client always set `skip_metadata`. widecore ignores the flag if the columns can change, but Cassandra obeys it, so the client could not project the rows. The batch's count was truncated to 16 bits.

**Fix.** The client sets the flag only after a node has reported `WIDECORE_CLUSTER_ID`, and refuses such a batch with `invalid_argument`.

**Cost.** Each result of Cassandra, ScyllaDB, or a release up to 0.2.0 carries its metadata.

**Tests.** `ClientSchemaChangeTest.WildcardKeepsItsColumnsOnAServerThatAlwaysSkipsMetadata`, `ClientSchemaChangeTest.RefusesABatchWhoseCountExceedsTheProtocolLimit`.
