# The drop of an incremented column failed increments of the others

**Found by** an independent model that attacked the fix for [planned operations](planned-operations-fail-increments.md).

**Symptom.** During `ALTER TABLE ... DROP` of a counter that had been incremented, increments of the other columns of its rows failed with an unknown outcome.

**Cause.** A write of totals has the leader's shards of the whole row set, including the dropped column. The leader sent refused totals again only if the table still had all their columns.

**Fix.** It omits the cells of dropped columns, and sends the rest. A column that is added again has another id. A round that has only dropped cells still fails.

**Test.** `ForwardedIncrementTest.SurvivesTheDropOfAnIncrementedColumn`.
