# `migrate` failed for wide tables, and advised discarding timestamps

**Found by** an independent model that tested clients.

**Symptom.** For a non-frozen user type of 50 fields, or 1,000 columns, widecore refused to prepare the scan. The error recommended `--collection-timestamp`, which discards timestamps and TTLs.

**Cause.** The scan has three selectors for each field or column, and exceeded the size limit of the statement cache. The advice was appended to every Invalid error.

**Fix.** A query that is too large for the cache is sent unprepared. The advice requires that the server refuses `writetime()` of a single non-frozen column.

**Cost.** The server compiles such a query for each page, and the client does not route it by token.

**What remains.** A query has at most 4,096 selectors, which limits `migrate` to about 1,360 columns. Each field selector holds a copy of its user type, so a plan grows quadratically with the fields: an
application cannot prepare a query of 100, and several hundred exceed the term limit also in `migrate`. Sharing types between terms was not attempted.

**Tests.** `test_migrates_a_type_whose_query_is_too_large_to_prepare`, `test_collection_timestamp_is_advised_only_if_it_helps`. `test_copies_a_table_of_1400_columns` and
`test_prepares_a_query_of_100_fields` are expected failures.
