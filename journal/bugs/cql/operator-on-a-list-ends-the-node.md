# An operator between a list and a marker ended the node

**Found by** an independent model that tested recent fixes.

**Symptom.** `SELECT l + ? FROM t` on a list column ended the node with SIGSEGV. The Python driver repeats a `PREPARE` on the next host, so one call ended all three nodes.
0.2.0 answers Invalid.

**Cause.** The marker got the kind of the left operand as its type, which for a list lacks the element type. The normalization of bound values, which is new since 0.2.0,
reads that element type before the operator is refused.

**Fix.** `compile_operation` refuses a left operand that is not native before it compiles the right one. No operator accepted one; collection updates are another kind of expression.
The other places that build a type from a kind alone (casts, function signatures, `USING` and `LIMIT`, vector elements, table options) get only native kinds.

**Cost.** None.

**Tests.** `CompositeOperandTest.*`.
