# A delayed role statement undoes a revocation

**Found by** an independent model that read the code, as a lead. The simulator confirmed it.

**Symptom.** A `GRANT`, `CREATE ROLE` or `ALTER ROLE` that arrived after a later `REVOKE`, `DROP ROLE` or new password took effect, so the role kept its access.

**Cause.** Only statements that discard data were ordered by their timestamps and connections.

**Fix.** `DiscardHistory` also records each revocation, by role and by resource or attribute. A statement that would undo one is refused if its connection is another
and an older one, unless its client timestamp is as late. A revocation without a timestamp gets the node's time. From feature level 6 on, the log also rejects a
proposal that a revocation of its role has overtaken, and a proposer that still waits checks it again.

**Cost.** A client without timestamps, or with a slow clock, needs a new connection to give back what another connection has just revoked.

**Not done.** A statement that only takes rights away is never refused, so a delayed one can undo a later `GRANT` or `CREATE ROLE`. A delayed statement passes if
its client's clock was ahead of the revoking client's by more than the time between the two.

**Tests.** `RepeatedStatementTest.DelayedRoleStatementUndoesNoRevocation`, `RevocationRefusesOnlyWhatWouldUndoIt` and
`SchemaCommandTest.DelayedProposalUndoesNoRevocation`.

**Gaps of the first version.** An independent model that attacked the fix found two. A statement with a password waits for its hash, so a later revocation of the *same* connection overtook it. And a `DROP ROLE IF EXISTS`
of an absent role was not logged, so a delayed `CREATE ROLE` followed it. Timestamps now order the statements of one connection too, and such a drop is logged. Serializing role statements behind the hashes was rejected, because a role
could then delay its own revocation with password changes. Pipelined statements without timestamps stay unordered. The tests are `RepeatedStatementTest.RoleStatementYields*` and `DelayedCreationYields*`.
