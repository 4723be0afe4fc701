# A column that is named like a keyword changes statement ids (open)

**Found by** an independent model that tested clients.

**Symptom.** After a column `ttl` got another type, a prepared `UPDATE ... USING TTL ?` that does not use it failed until the application prepared it again.

**Cause.** The id covers the type version of every word of the text that is a column name, so also of a keyword, a function or the table's name.

**No fix was tried.** The plan could record the columns that it resolves. The upgrade would then change the id of each such statement that was prepared after
the column's change, which is the same failure. And a column that the record missed would let a client misread values.

**Test.** `StatementIdTest.KnownIssueChangesWithAColumnThatIsNamedLikeAKeyword` is an expected failure.
