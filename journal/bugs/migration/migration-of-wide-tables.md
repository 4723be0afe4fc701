# `migrate` failed for wide tables, and advised discarding timestamps

**Found by** an independent model that tested clients.

**Symptom.** For a non-frozen user type of 50 fields, or 1,000 columns, widecore refused to prepare the scan. The error recommended `--collection-timestamp`, which discards timestamps and TTLs.

**Cause.** The scan has three selectors for each field or column, and exceeded the size limit of the statement cache. The advice was appended to every Invalid error.

**Fix.** A query that is too large for the cache is sent unprepared. The advice requires that the server refuses `writetime()` of a single non-frozen column.

**Cost.** The server compiles such a query for each page, and the client does not route it by token.

**Second fix.** A query has at most 4,096 selectors, which still limited `migrate` to about 1,360 columns, and several hundred fields exceeded the term limit. The reader now splits the columns into groups.
It scans the first, and looks up the others by key, at one more request for each row and group. Scanning each group would need a merge of pages that end at different rows.

**Third fix.** Each field selector held a copy of its user type, so a plan grew quadratically with the fields, and an application could not prepare a query of 100. The selector of a column's field now
keeps only the field's type.

**Tests.** `test_migrates_a_type_whose_query_is_too_large_to_prepare`, `test_collection_timestamp_is_advised_only_if_it_helps`, `test_copies_a_table_of_1400_columns` and
`test_prepares_a_query_of_100_fields`.
