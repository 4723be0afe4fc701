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
