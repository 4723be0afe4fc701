# A literal lost digits, and a sum became infinite

**Found by** an independent model that tested clients and query results.

**Symptoms.** With the decimal 1.50, `SELECT amount + 1.000000000000000001` gave 2.50. The `sum` of the floats 3e38 and 3e38 was Infinity, although the manual promises an error.

**Causes.** A floating-point literal without a receiver was always a `double`. Only integer sums were checked for overflow.

**Fix.** In an operation whose result is a `decimal`, such a literal keeps all of its digits. A sum of finite values must be finite.

**Rejected.** Cassandra makes the literal a `decimal` beside any number. That would change the result type of a prepared `score * 3.14159265358979323846` during an
upgrade, and a client that skips metadata would misread it.

**Tests.** `SelectTest.LiteralOperandKeepsTheDigitsThatADoubleLacks` and `test_overflowing_sum_of_finite_values_is_refused`.
