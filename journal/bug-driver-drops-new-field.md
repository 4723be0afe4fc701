# A running client stored null for a new field of a user type

**Found by** an independent model that tested drivers.

**Symptom.** After `ALTER TYPE ... ADD` or `RENAME`, a running Node.js client wrote an object with the new field. Every write was acknowledged, and stored null
for it. scylla-driver did the same with an object.

**Cause.** Both drivers encode an object by the field names of their prepared statement, and replace those only after Unprepared. The node compiled such a statement again
by itself and never answered Unprepared; [statement-ids.md](statement-ids.md) says why.

**Fix.** `MarkerRefresh` answers Unprepared on each connection of these drivers, for a statement whose markers have a user type that has ever changed.

- Only a `PREPARE` that follows such an error counts. Node.js also prepares after a reconnection, and discards that response.
- Node.js must prepare twice, because requests with the earlier types can follow its first `PREPARE` until the response arrives.
- It repeats a batch with the earlier encoding. A value that still lacks a field is therefore refused, with a request to send it again.
- After a `RENAME`, that batch or an application with the earlier name leaves the field undefined, which Node.js encodes differently from null. A connection that
  knew the earlier name refuses that. Later connections cannot: omitting a field is legitimate.
- scylla-driver gets the error only for a value that lacks a field. After a `RENAME`, its application may still use the earlier name, which the driver would then drop.

**Cost.** Two extra `PREPARE`s for each such statement on each Node.js connection. A Node.js batch that meets a new field fails once, and a running client must give a renamed field an explicit null. scylla-driver refuses
a tuple without the new field at once, instead of after the next restart.

**What remains.** scylla-driver repeats its first write after an `ADD` with the same bytes. cassandra-driver never
replaces its types, and neither Python driver learns of a `RENAME`. An application that gave the new field and one that did not send identical requests, and the second must keep working,
so no server can tell which to refuse. A Python application avoids this by preparing again.

**Tests.** `MarkerRefreshTest.*`, and `tests/drivers/test_user_types.py`, where the first write of scylla-driver is an expected failure. The Node.js driver is now part of the drivers suite.
