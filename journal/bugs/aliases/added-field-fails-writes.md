# A new field or column failed writes through an alias

**Found by** an independent model that tested aliases.

**Symptom.** About 100 writes got `WriteFailure` during 20 `ALTER TYPE ... ADD` statements. `ALTER TABLE ... ADD` did the same to `INSERT JSON`.

**Cause.** A repeated write needed equal types and columns, unlike a write to a table.

**Fix.** A column accepts the values of its type from before further fields. A new column is no conflict for a write that a lease shows to precede it.

**Cost.** None.

**Tests.** `AliasStatementTest.MutationFromBeforeANewFieldFitsTheTables` and `AliasTest.JsonInsertThatEndsAfterANewColumnSucceeds`.
