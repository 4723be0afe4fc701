# The schema.cql of a table from 0.1.0 did not load

**Found by** an independent model that tested the product.

**Symptom.** A snapshot's `schema.cql` was refused for its compression class.

**Cause.** 0.1.0 stored any `compression` option, and `DESCRIBE` repeated it. Later releases check the option in a statement.

**Fix.** `DESCRIBE` omits an option that would be refused. Such a table already has the default compression.

**Cost.** None. A `schema.cql` that an earlier release wrote still has the class, and the error names it.

**Test.** `IntrospectionTest.UnknownCompressionClassOfTheFirstReleaseIsNotDescribed`.
