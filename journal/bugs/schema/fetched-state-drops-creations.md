# A state from an earlier release erased the creation timestamps

**Found by** a model's reading of the code.

**Symptom.** An upgraded node fetched the whole metadata state from a node without a [`CreationIndex`](late-schema-statement.md). It then applied a `TRUNCATE` whose timestamp preceded the table's creation.

**Cause.** The fetched state replaced the local index with an empty one.

**Fix.** A node keeps the entries that the fetched index lacks, for the keyspaces and tables that still exist. An outdated entry refuses only statements that the node refused before the fetch.

**Cost.** One pass over the index for each fetch of the whole state.

**Test.** `FetchedCreationsTest.StateWithoutCreationsAdmitsNoDelayedStatement`.

## Creations that only an earlier release has applied

**Symptom.** A node that joined through an earlier release, or was upgraded from one, applied a `DROP` from before the table's creation.

**Cause.** That release has not recorded the timestamp, and an object without an entry admitted every statement.

**Fix.** The creation precedes the time at which the node loads or fetches the state, so that time is recorded instead. It is also recorded if the fetched table has another id
or a new column. An estimate replaces no known creation of an unchanged table, and raises no epoch, so no `TRUNCATE` becomes redundant by it.

**Cost.** A client whose clock is behind the node's cannot drop or truncate in such a keyspace for that difference, from the node's upgrade or join on.
A statement whose barrier fetches such a state with a change of its target is refused once.

**Open.** A client's clock may be fast by more than the time between its statement and the estimate. That statement equals a new one from a clock with a smaller error, and the timestamp that would
tell them apart was never stored. `KnownIssueEstimateAdmitsADelayedStatementOfAFastClock` is an expected failure. A clock that is slow by about an hour or more is not compared either.

**Tests.** `FetchedCreationsTest.NodeThatJoinsWithoutCreationsAdmitsNoDelayedStatement` and `MissedTruncationIsDatedAtTheFetch`.
