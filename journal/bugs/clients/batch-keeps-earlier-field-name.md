# A Node.js client that sent only batches kept an earlier field name

**Found by** a model's reading of the [previous fix](outdated-marker-types.md).

**Symptom.** A node that had missed `ALTER TYPE ... RENAME` gave the driver the earlier name. Every batch then got Invalid. A node can miss a `RENAME` if it is no replica, or if the statement times out.

**Cause.** A batch with an undefined renamed field never got Unprepared, because each Unprepared extended the refusal of explicit nulls.

**Fix.** It gets Unprepared, and its repetition Invalid. That repetition can store nothing, so the batch is not recorded and extends no refusal.

**Cost.** One more `PREPARE` before each such Invalid.

**Test.** `OutdatedFieldNameTest.BatchLoadsTheCurrentNameAndDelaysNoExplicitNull`, which models the driver.

## Null for undefined

**Symptom.** With `useUndefinedAsUnset: false` the driver sends null for that field, and it was stored.

**Cause.** The bytes equal those of an explicit null, so only the node that answers the `PREPARE` can prevent it.

**Fix.** A `RENAME` succeeds only when all replicas of the keyspace have saved it. A node that is none now fetches the metadata from one, before it gives Node.js the markers of a statement that binds a user type.

**Cost.** On such a node, that `PREPARE` takes a round trip to another datacenter. It gets Unavailable if no replica answers, and the driver does not repeat a statement's first `PREPARE` on another node.

**Open.** A replica can miss a `RENAME` that timed out, and still returns the earlier name. `OutdatedFieldNameTest.KnownIssueUndefinedFieldThatIsSentAsNullIsStored` is an expected failure.

| Rejected | Reason |
|---|---|
| Replicas confirm their schema with the voters | An isolated one cannot tell whether it has missed anything. Node.js could bind no user type without the metadata quorum, although reads and writes must continue then |
| Refusing null in a renamed field | It equals an explicit null, which could then never be written |
| Unprepared for each such null | The driver repeats a batch with the same bytes |

**Tests.** `MissedRenameTest.*`.
