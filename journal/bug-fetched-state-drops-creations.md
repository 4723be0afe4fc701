# A state from an earlier release erased the creation timestamps

**Found by** a model's reading of the code.

**Symptom.** An upgraded node fetched the whole metadata state from a node without a [`CreationIndex`](bug-late-schema-statement.md). It then applied a `TRUNCATE` whose timestamp preceded the table's creation.

**Cause.** The fetched state replaced the local index with an empty one.

**Fix.** A node keeps the entries that the fetched index lacks, for the keyspaces and tables that still exist. An outdated entry refuses only statements that the node refused before the fetch.

**Cost.** One pass over the index for each fetch of the whole state.

**What remains.** A node has no entry for a creation that it learned only from such a state, as when it joins through an earlier release. That release has not recorded the timestamp.

**Test.** `FetchedCreationsTest.StateWithoutCreationsAdmitsNoDelayedStatement`. Expected failure: `KnownIssueNodeThatJoinsWithoutCreationsAdmitsADelayedStatement`.
