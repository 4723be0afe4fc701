# A cut-off node refused the values of a newer schema as Invalid

**Found by** an independent model that tested clients.

**Symptom.** A node that had missed a schema change answered Invalid to a bound value with a new field, to `INSERT JSON` with a new column, and to `USE` of a new keyspace.
A Node.js client failed a third of its writes. Without a fault, 55 of 52,000 writes failed during 63 `ALTER TYPE` statements.

**Cause.** Only a [compilation error](cut-off-node-answers-invalid.md) made the node ask the voters. These errors arise during execution.

**Fix.** They carry a mark, as do those of `from_json()` for a user type. The node then fetches the metadata likewise, and executes the request once more or answers Unavailable.
Nothing is written before all values of a request are bound, so the repetition is safe.

**Cost.** A malformed value of a user type, an unknown JSON column and `USE` of an absent keyspace take a round trip to the voters, and get Unavailable without them.

**Tests.** `ClientAvailabilityTest.IsolatedNodeReportsNoValueOfAMissedChangeAsInvalid` and `NodeFetchesAMissedChangeForAValue`.
