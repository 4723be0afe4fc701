# A prepared statement changed its types under one id

**Found by** an independent model that tested drivers.

**Symptoms.** After a column changed from `frozen<set<int>>` to `set<int>`, a prepared `writetime(v)` returned a list to a client that decoded a `bigint`.
And `(u){x: ?}` kept its id when `x` changed from `int` to `float`, if no column had the type `u`.

**Causes.** The type history ignores `frozen`, which does not affect the column's values, so the result was sent without metadata. The id
covered the user types of whole markers, but not those of hints.

**Fix.** A result with a cell function of a collection or user type always has metadata. A plan records the user types of its hints, and the id covers those that no column of the statement contains.

**Failed attempt.** The id first covered all hints. An independent model that tested the fixes showed that an upgrade then changed the id of `SET v = (frozen<u>){a: ?}`, so running
clients failed with an ID mismatch, although the version of `v` already covers `u`. No release had this.

**Cost.** A statement in which only a hint uses a type that was once created again with other fields gets another id with the upgrade, and must be prepared again.
Its earlier id cannot be accepted, because that is also the id for the type's first form.

**Tests.** `StatementIdTest.CellFunctionOfACollectionHasMetadata` and `StatementIdTest.*Hint*`, of which one is an expected failure for that cost.
