# Replaying the same migrations changed statement ids

**Found by** an independent model that tested drivers.

**Symptom.** A keyspace was dropped and created by the same statements, one of them `ALTER TYPE ... ADD`. Prepared statements failed with an ID mismatch.

**Cause.** The shorter type became a new version, which the `ADD` extended to the type with which the first version ends.

**Fix.** A `PREPARE` returns the id that its connection was last refused, if that id's versions end with the current types.
Making the first version current instead would break a client that prepared before the `ADD`, and change how the metadata log is applied.

**Cost.** Each connection remembers up to 2,048 refused ids. A further `ALTER TYPE` extends only the new version, so the old id then fails with an ID mismatch.
Accepting the old id for an extended type too was rejected on paper: a driver would load the new field under that id, and a later replay could give the old version another field at that index.

**Tests.** `StatementIdTest.WorksAgainAfterAReplayOfTheSameMigrations`, whose last check is an expected failure for that case.
