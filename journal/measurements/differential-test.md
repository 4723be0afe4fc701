# The differential test on fresh seeds

## Problem

The first 110,730 statements had no unexplained difference, but the rules that explain differences had
been written for those same seeds. That shows little. Each round below used 110 seeds that had never run.

| Seeds | Statements | Unexplained | Causes |
|---|---|---|---|
| 1000-1109 | 110,720 | 5 | Cassandra stores a blob literal of any size in a `tinyint` (1). It keeps either value of a map key that is spelled twice (3). A known skipped check, with JSON output (1). |
| 2000-2109 | 110,720 | 6 | Cassandra applied a part of a batch that it answered with an internal error, and the test went on comparing (3). The skipped check again (1). An expired cell tied with a live one (2). |
| 3000-3109 | 110,770 | 0 | |

No difference was a defect of widecore. The tie did not recur when its seed ran again. Its cause is
inferred from the writes: both cells had timestamp 1147, and Cassandra turns an expired cell into a
tombstone, which wins ties, at a time that depends on flushes. The generator now avoids that tie.

At about five new cases in each of the first two rounds, further seeds will probably find more.

## Several operations on a collection, arithmetic and vectors

The generator had made one change to each column of a statement, which hid that list operations did not see each other.
It now makes up to three, and also draws narrowing casts, operators, vectors and zone names.

| Seeds | Statements | Unexplained | Causes |
|---|---|---|---|
| 0-23 | 24,150 | 186 | widecore accepted two values for one field of a user type; fixed. |
| 0-23, with operators and vectors | 24,130 | 33 | Cassandra converts an `int` to a `decimal` through a `double`, and in a new row counts a list element that the statement has removed. The generator avoids both. |
| 100-147 | 48,400 | 4 | A FunctionFailure of widecore beside a known error of Cassandra. |
| 5000-5059 | 60,410 | 1 | An overflowing `sum` before a division by zero. |

3,000 random quotients and remainders of decimals were equal byte for byte, including their scales.

## Rules that could hide a wrong answer

Of the 13 rules that explain differences, five accept only an error of widecore, and three compare its rows exactly. Three accepted rows that they had not checked, and are now stricter.

| Rule | It now also requires |
|---|---|
| The token of the empty key | No matching row |
| Unsorted `SELECT JSON *` | The row count of the query without `JSON`, and without a limit the rows of Cassandra in any order |
| Rows that depend on the selection | The rows of the query with all columns, without the added ones |

Where Cassandra fails with an internal error or refuses a valid statement, there is no reference, so those two rules still accept any rows.
