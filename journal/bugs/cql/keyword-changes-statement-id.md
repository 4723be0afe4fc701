# A column that is named like a keyword changed statement ids

**Found by** an independent model that tested clients.

**Symptom.** After a column `ttl` got another type, a prepared `UPDATE ... USING TTL ?` that does not use it failed until the application prepared it again.

**Cause.** The id covered the type version of every word of the text that is a column name, so also of a keyword, a function or the table's name.

**Fix.** The parser reports the words that it reads as column names; all of them pass through one function. Any other word contributes a version that no longer changes:
`ColumnHistory::unused_name_index`, the column's last version from before feature level 4. So the upgrade changes no id, and old and new nodes agree during it.

**Rejected.** Omitting such words changes, at the upgrade, the id of each statement that was prepared after the column's change. Accepting the earlier id as an equivalent one
fails for a driver that prepares again on another connection.

**Cost.** A field in the type history (`WCMD` 4). A `PREPARE` that has a word with a type history is parsed twice more.

**Open.** With a hint for a user type, every word still counts. The id covers that type through any column of it whose name occurs in the text, so ignoring the word would let
a client misread values (`ChangesWithAHintedTypeThatIsNamedLikeItsColumn`).

**Tests.** `StatementIdTest.IgnoresAColumnThatIsNamedLikeAnotherWord`, `ChangesWithAColumnInAnyClause` and `UpgradeKeepsAnIdThatAKeywordHasChanged`.
`KnownIssueChangesWithAColumnThatIsNamedLikeAKeywordAfterAHint` is an expected failure.
