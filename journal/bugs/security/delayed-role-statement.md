# A delayed role statement undoes a revocation

**Found by** an independent model that read the code, as a lead. The simulator confirmed it.

**Symptom.** A `GRANT`, `CREATE ROLE` or `ALTER ROLE` that arrived after a later `REVOKE`, `DROP ROLE` or new password took effect, so the role kept its access.

**Cause.** Only statements that discard data were ordered by their timestamps and connections.

**Fix.** `DiscardHistory` also records each revocation, by role and by resource or attribute. A statement that would undo one is refused if its connection is another
and an older one, unless its client timestamp is as late. A revocation without a timestamp gets the node's time. From feature level 6 on, the log also rejects a
proposal that a revocation of its role has overtaken, and a proposer that still waits checks it again.

**Cost.** A client without timestamps, or with a slow clock, needs a new connection to give back what another connection has just revoked.

**Tests.** `RepeatedStatementTest.DelayedRoleStatementUndoesNoRevocation`, `RevocationRefusesOnlyWhatWouldUndoIt` and
`SchemaCommandTest.DelayedProposalUndoesNoRevocation`.

**Gaps of the first version.** An independent model that attacked the fix found two. A statement with a password waits for its hash, so a later revocation of the *same* connection overtook it. And a `DROP ROLE IF EXISTS`
of an absent role was not logged, so a delayed `CREATE ROLE` followed it. Timestamps now order the statements of one connection too, and such a drop is logged. Serializing role statements behind the hashes was rejected, because a role
could then delay its own revocation with password changes. The tests are `RepeatedStatementTest.RoleStatementYields*` and `DelayedCreationYields*`.

**Statements without timestamps, and the reverse order.** A role statement without a timestamp now gets one at its start, which ascends within its connection. So a password that is overtaken in its hash is refused.
The history also has the latest grants, in a list of their own, so that a script with many grants evicts no revocation. A revocation is refused only if a grant's timestamp is between its own and its arrival, and the
difference is at most the age of its connection. So neither a fast grantor nor a slow clock blocks it on a new connection. The tests are `RepeatedStatementTest.PipelinedRole*`, `DelayedRevocation*` and `WrongClockBlocksNo*`.

**Still open.** `RepeatedStatementTest.KnownIssue*` has the first two cases.

- A grant from a clock that is 2 s fast, delayed by 2 s, has the bytes and the arrival of a new one from a correct clock. Ignoring timestamps across connections would refuse every driver with a pool a grant after its own revocation, for an hour.
- A revocation without a timestamp equals a new one. Refusing it would leave the right in force, which is worse than removing it late.
- The log does not check a delayed proposal of a revocation against grants. Concurrent grants could then starve a revocation.
