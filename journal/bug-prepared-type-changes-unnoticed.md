# A prepared statement changed its types under one id

**Found by** an independent model that tested drivers.

**Symptoms.** After a column changed from `frozen<set<int>>` to `set<int>`, a prepared `writetime(v)` returned a list to a client that decoded a `bigint`.
And `(u){x: ?}` kept its id when `x` changed from `int` to `float`, if no column had the type `u`.

**Causes.** The type history ignores `frozen`, which does not affect the column's values, so the result was sent without metadata. The id
covered the user types of whole markers, but not those of hints.

**Fix.** A result with a cell function of a collection or user type always has metadata. A plan records the user types of its hints, and the id covers them.

**Cost.** A statement whose hint names a type that was once created again with other fields gets another id with the upgrade, and must be prepared again.

**Tests.** `StatementIdTest.CellFunctionOfACollectionHasMetadata` and `StatementIdTest.ChangesWithAUserTypeThatOnlyAHintNames`.
