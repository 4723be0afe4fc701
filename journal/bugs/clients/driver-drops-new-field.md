# A running client stored null for a new field of a user type

**Found by** an independent model that tested drivers.

**Symptom.** After `ALTER TYPE ... ADD` or `RENAME`, a running Node.js client wrote an object with the new field. Every write was acknowledged, and stored null
for it. scylla-driver did the same with an object.

**Cause.** Both drivers encode an object by the field names of their prepared statement, and replace those only after Unprepared. The node compiled such a statement again
by itself and never answered Unprepared; [statement-ids.md](../../design/statement-ids.md) says why.

**Fix.** `MarkerRefresh` answers Unprepared on each connection of these drivers, for a statement whose markers have a user type that has ever changed.

- Only a `PREPARE` that follows such an error counts. Node.js also prepares after a reconnection, and discards that response.
- Node.js must prepare twice, because requests with the earlier types can follow its first `PREPARE` until the response arrives.
- It repeats a batch with the earlier encoding. A value that still lacks a field is therefore refused, with a request to send it again.
- After a `RENAME`, that batch or an application with the earlier name leaves the field undefined, which Node.js encodes differently from null.
  The type history counts renames, so every connection refuses that.
- Both Python drivers encode every field that they know, so a shorter value is from an outdated statement, and is refused. scylla-driver first gets
  Unprepared, loads the field, and repeats the same bytes. cassandra-driver never replaces its types.
- A Python value from before a `RENAME` has a valid form. So the rename count is part of these drivers' statement ids.

Earlier releases count no renames, so a field cannot be renamed below feature level 3.

**Failed attempt.** The first fix accepted the shorter value, because an application without the new field sends the same bytes and should keep working.
That kept the loss. It also remembered earlier names for each connection, and a new connection stored null.

**Cost.** Two extra `PREPARE`s for each such statement on each Node.js connection. A Node.js batch or a scylla-driver request that meets a new field fails once.
Node.js must give a renamed field an explicit null. A Python application must prepare a statement that binds the type again after a `RENAME`, and with cassandra-driver
after an `ADD`, even if it does not use the field.

**Limit.** A Python driver with the current type encodes an absent attribute as null. An object that has the old name then gives the same bytes as one
with an explicit null, as a misspelt name does, so no server can refuse it. `test_python_object_with_the_earlier_field_name_stores_no_null` is an expected failure.

**Null for undefined.** An independent model that tested clients showed that Node.js with `useUndefinedAsUnset: false` sends null in a repeated batch, which was stored.
For 20 s after Unprepared, a batch entry with the same values is now refused if a renamed field is null, so a real null has to wait that long.
Recognizing the repetition by its client timestamp failed: the driver gives it a new one.
That applies only to a connection that is older than the table's last change. On a newer one, the batch equals that of a client which started after the `RENAME` and means null,
and refusing it would fail the first batches of every such client for ever. `MarkerRefreshTest.KnownIssueRepeatedBatchOnANewConnectionStoresNull` is an expected failure.

**Tests.** `MarkerRefreshTest.*` and `tests/drivers/test_user_types.py`.
