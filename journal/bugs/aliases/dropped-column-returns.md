# A dropped column returned through an alias

**Found by** an independent model that tested aliases, and in a second form by an independent model that reproduced suspected losses.

**Symptom.** A column was dropped from the read table and added there again. A late deletion, or a rollback, then brought back its value from the other table.

**Cause.** The tables of an alias match columns by name, and the other table still had the dropped values.

**Fix.** The drop marks the column in the other tables, and the read table cannot get that name again while a mark exists. Dropping the column from all tables at once was rejected: it would destroy data in a table that the statement does not name.
A drop from before feature level 6 has no mark, because a log entry must have one effect on all releases.

**Cost.** One more `DROP` and `ADD` for each other table.

**Tests.** `AliasStatementTest.DroppedColumnReturnsOnlyWithoutItsValuesInOtherTables`.
