# A type hint returned stack memory

**Found by** an independent model that tested crashes and resource limits.

**Symptom.** `SELECT (blob)(body + '.')` returned as many bytes of the core's stack as `body` had, also to a role without
grants, and a value of 10 MB ended the node with SIGSEGV. Other hints gave wrong values: `(blob)(v + 1)` returned `v`, and
`(varint)to_unix_timestamp(t)` stored an empty value.

**Cause.** The compiler overwrote the type of the hinted term. The body of a call selects its computation by that type, so the
concatenation ran as timestamp arithmetic, which copied the operand's size from an 8-byte array.

**Fix.** `convert_term` wraps the term in a conversion, and no term's type is replaced any more. `append_integer` asserts its size.
The cost is one call for a hint that changes a type.

**Tests.** `TypeHintTest.KeepsTheValueOfAnOperatorOrFunction`, Cassandra's recorded answers, and hints on operators and functions in the
seeds of the statement fuzzer, which had hints only on literals.
