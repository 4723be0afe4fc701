# A timed-out DROP or TRUNCATE ran after its repetition

**Found by** an independent model that tested the core. It also suspected the relay, which a simulation test then confirmed.

**Symptom.** A client sent `TRUNCATE` to a paused node, timed out after 12 s, repeated it on another node and wrote 100 rows. The node resumed and discarded them.

**Cause.** A statement's time limit started with its execution, not with its arrival. A node that relays a proposal to the leader had no limit at all.

**Fix.** A schema or role statement is refused if it may have waited for 2 s at a paused node, or for 10 s before its proposal. A relay passes a proposal on
only if the log has no entry that the sender lacked; otherwise it returns those entries, and a sender that still waits proposes again.

`ALTER KEYSPACE` without a factor had a related fault: it copied the current factors before it waited, and could undo a concurrent change. It now changes none.

**Cost.** A relayed proposal takes one more round trip. A client whose timeout is shorter than the server's limit can still see it applied later.

**Tests.** `MissedRemovalTest.DropThatWaitedAtAPausedNodeIsRefused`, `AlterKeyspaceWithoutAFactorUndoesNoConcurrentChange` and `LateProposalTest.PausedRelayDropsNoNewTable`.

**Regression.** At first the limit of 2 s also applied without a pause. An independent model that tested the fence pipelined 300 `CREATE TABLE`
statements, and 68 were refused for having waited behind the others. That wait now counts only toward the 10 s, as the wait for the node's earlier proposals did.
Test: `MissedRemovalTest.SchemaStatementsThatWaitForEachOtherAreNotLate`.

## A statement that the network delayed

**Cause.** A node cannot measure the time before a statement's arrival. The same held for a proposal on its way to the leader.

**Fix.** From feature level 3, each of the last 256 outcomes in the metadata state has its target and its client timestamp.

- A `DROP` or `TRUNCATE` whose client timestamp is over 2 s old is refused if a statement with the same or a later timestamp has changed its target.
- A proposal that discards data is rejected if its target has changed since the proposer's check. A proposer that still waits checks and proposes again.

Refusing every old timestamp was rejected: a client with a slow clock could never drop anything. Recorded timestamps are capped at the node's time, because
one fast clock would otherwise block all other clients.

**Cost.** A client whose clock is over 2 s slow cannot drop or truncate what another client has changed within that error. Concurrent statements for one target take further proposals.

**Tests.** `DelayedTruncationTest.*` and `SchemaCommandTest.DelayedProposalDiscardsNoDataOfALaterChange`.

**Open.** Without a client timestamp, a delayed statement equals a new one byte for byte. With a clock that is fast by the delay, it equals a new one from a correct clock.
`DelayedTruncationTest.StillDiscardsLaterWrites*` are expected failures.

**Further open cases.** An independent model that tested schema changes showed two more. A statement that is under 2 s old is not compared,
and only the last 256 outcomes are searched for its repetition. Keeping the greatest evicted client timestamp might close the second; that is untried.
It also showed a cost: the age includes the queue at the node, and the comparison ignores which column is dropped, so about half of 300 concurrent column drops were refused.
