# ALTER TYPE aborted the nodes that were reading the type

**Found by** two independent models, which tested drivers and crashes.

**Symptom.** While `SELECT max(price)` ran, a client added a text field to the type of `price` and wrote it. Every node that
coordinated such a query ended with SIGABRT. Filters, `CONTAINS` and `list - term` did the same.

**Cause.** A request keeps the types of its plan, but reads values that later requests wrote. `visit_elements` took the type of a field
modulo the number of fields, so it decoded `'USD'` as the decimal of the first field. Key components had the opposite defect: their
unknown fields were cut off, so two rows could show one key.

**Fix.** `get_element_type` treats an unknown field as a blob, also in a key component. That makes equality exact, which is all that a list
removal needs. A query needs more, because order and JSON depend on the real type, and drivers refuse a value that is longer than its metadata. So
`PageBuilder` checks each input with a user type before any filter or selector sees it, and the request is planned again if one has an unknown field.
The fence on the replicas does not replace this check: a replica that has not applied the change can already hold the value.

**Cost.** One pass over the element sizes of each selected user type value, and such columns no longer use `RowTranscoder`. A long
aggregate starts again. A node that cannot fetch the new schema fails these queries.

**Tests.** `NewerTypeTest.*`. The statement fuzzer runs each statement a second time beside a row of newer types.
