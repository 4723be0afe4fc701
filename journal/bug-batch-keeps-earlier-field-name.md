# A Node.js client that sent only batches kept an earlier field name

**Found by** a model's reading of the [previous fix](bug-outdated-marker-types.md).

**Symptom.** A node that had missed `ALTER TYPE ... RENAME` gave the driver the earlier name. Every batch then got Invalid. A node can miss a `RENAME` if it is no replica, or if the statement times out.

**Cause.** A batch with an undefined renamed field never got Unprepared, because each Unprepared extended the refusal of explicit nulls.

**Fix.** It gets Unprepared, and its repetition Invalid. That repetition can store nothing, so the batch is not recorded and extends no refusal.

**Cost.** One more `PREPARE` before each such Invalid.

**Open.** With `useUndefinedAsUnset: false` the driver sends null for that field, like an explicit one, and it is stored.

**Tests.** `OutdatedFieldNameTest.BatchLoadsTheCurrentNameAndDelaysNoExplicitNull`. Expected failure: `KnownIssueUndefinedFieldThatIsSentAsNullIsStored`. Both model the driver.
