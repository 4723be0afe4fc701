# Two drivers repeated `PREPARE` without end

**Found by** an independent model that tested drivers.

**Symptom.** After a column got another type, one batch of cassandra-driver caused over 10,000 Unprepared errors and then timed out.
By reading, Node.js did the same with an id from a version that did not yet [pin its ids](../../design/statement-ids.md).

**Cause.** cassandra-driver compares ids only for a single statement. The old Node.js id lacks the prefix by which a node recognizes the statement.

**Fix.** A `PREPARE` of cassandra-driver records the ids of the statement's other type versions, and a batch with one of them fails as Invalid while the new id is valid.
The old Node.js id is recognized by its second half, and gets the error that asks for a new client.

**Cost.** One digest per combination of type versions in each `PREPARE`, at most 1,024.

**Tests.** `StatementIdTest.BatchWithASupersededIdEndsAfterOnePrepare` and `StatementIdTest.DriverThatKeepsAStableIdOfAnEarlierVersionIsRefused`.
