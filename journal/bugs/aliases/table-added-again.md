# A table that was added again returned deleted rows

**Found by** an independent model that tested aliases.

**Symptom.** After step 5, an error advised adding and loading the old table again. After that rollback, a deleted row had returned, and an update was lost.

**Cause.** The table had missed writes, and its old rows outranked the backdated load.

**Fix.** An added table must have no item. The refusal is part of the proposal's precondition, because the items may come from a delayed attempt of the same statement, which has then added the table already.
A mark on removed tables was rejected: a table that 0.4.0 has removed, or one that was loaded before step 1, has none.

**Cost.** Step 1 scans the empty table at `EACH_QUORUM`. A table can no longer be loaded before it is added.

**Tests.** `AliasStatementTest.AddsOnlyAnEmptyTable`.
