# A dropped role prepared statements and received events

**Found by** an independent model that tested limits and security.

**Symptom.** Its open connection learned the names and columns of new tables, and evicted other roles' prepared statements.

**Cause.** Only execution checked the role, after compilation.

**Fix.** The login is checked before any text is compiled, at the cost of one map lookup. An event closes the connection. Omitting the event would leave
the driver with outdated metadata if the role regains `LOGIN`.

**Test.** `test_dropped_role_compiles_nothing_and_receives_no_events`.
