# A cut-off node failed requests for a new table as Invalid

**Found by** an independent model that tested drivers.

**Symptom.** A table was created while one of three nodes had lost its peers but not its clients. 435 of 1,009 writes failed with `table does not exist`.

**Cause.** The node compiled against its old schema, and no client retries Invalid.

**Fix.** Before a node answers a compilation error with Invalid, it fetches the metadata from half of the voters, counting itself, and compiles again.
A majority has saved each successful change, so one of them has it. If too few answer within 1 s, the error is Unavailable. The C++ client avoids a core that refuses a repeated `PREPARE`.

| Attempt | Outcome |
|---|---|
| Unavailable while most nodes are marked down | The first fix. It left Invalid for the first seconds of an isolation, and in an even split |
| A barrier of the metadata log | Rejected: every invalid statement would get Unavailable during an election, and with one of two nodes down |
| Retrying Invalid in the client | Rejected: it would lead from a node with the new schema to one with the old |

**Cost.** An invalid statement takes a round trip to the voters. Without them it gets Unavailable, with the original message (`ClientAvailabilityTest.KnownIssue*`).
That stays: a node without the voters cannot tell a misspelled name from one that it has missed, so Invalid would bring the bug back.

**Tests.** `ClientAvailabilityTest.UsesATableThatAnIsolatedNodeLacks` and `NewlyIsolatedNodeReportsNoMissedTableAsInvalid`.

**Regression.** An independent model that tested loads found that the Java driver could not connect while most voters were down: it reads `system.peers` only after Invalid for `system.peers_v2`.
The voters are now asked only if the compilation has looked up a keyspace that is not a system keyspace. Test: `ClientAvailabilityTest.IsolatedNodeReportsSchemaIndependentErrorsAsInvalid`.

**`system_auth` and `system_traces`.** A model's reading of the code found that invalid statements on them get Unavailable too, which three processes confirmed. Neither name is reserved: a client can create
such a keyspace, so a cut-off node may have missed it. Reserving the names would refuse statements that 0.2.0 accepts, so this stays a case of the cost above.
