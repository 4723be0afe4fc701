# Some literals and JSON values differed from Cassandra's

**Found by** an independent model that tested clients and query results.

**Symptoms.** `count(0)`, and `'now'` or `1700000000000 + 1000` as a timestamp, were refused. `to_json` of an empty number gave `""` instead of `null`.

**Cause.** The random statements of the differential test have none of these forms.

**Fix.** Each now gives the answer of Cassandra 5.0.6. `'now'` is the time of each execution. It has no cost.

**Not a defect.** `5 / 1000 * 0.1` for a `double` column was reported to be 0 in Cassandra. Cassandra has no fixed answer: these come from one node, before and after a restart.

| Expression | First start | Second start | widecore |
|---|---|---|---|
| `5 / 1000` | 0.005 | 0.005 | 0.005 |
| `5 / 1000 * 0.1` | 0.0 | 0.0004999999888241291 | 0.0005 |
| `1 / 2 + 0.5` | 1.0 | 0.5 | 1.0 |
| `0.5 + 1 / 2` | 0.5 | 0.5 | 1.0 |

So widecore keeps its rule that literals take the type of the column, and a test of that rule replaces the expected failure.

**Tests.** `test_count_of_a_constant_counts_rows`, `test_timestamp_literals_of_cassandra`, `test_json_of_an_empty_number`, `test_nested_literals_take_the_type_of_the_column`.
