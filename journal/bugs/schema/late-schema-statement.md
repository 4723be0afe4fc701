# A timed-out DROP or TRUNCATE ran after its repetition

The open cases were closed later: see [delayed and repeated requests](../../design/repeated-requests.md).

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

**Fix.** The metadata state has a `CreationIndex`: the client timestamp of the statement that created each keyspace, table and added column, or last truncated a table.
It is an appended field that only proposers read, so it needs no feature level.

- A `DROP` or `TRUNCATE` is refused if a statement with the same timestamp, or one up to an hour later, created what it would discard. The timestamps of one client are ordered
  whatever its clock error is. A timestamp within 1 s of its arrival is not compared with those in the future, so a fast clock blocks no correct one.
- It is also refused if its client has closed the connection. That needs no timestamp.
- A `TRUNCATE` that would be refused, or has no timestamp, succeeds without an entry if a barrier proves that another was committed after its arrival.
- From feature level 3, a proposal that discards data is rejected if its target has changed since the proposer's check. A proposer that still waits checks and proposes again.

**Failed attempt.** The first fix searched the last 256 outcomes, only for a statement over 2 s old, and capped the recorded timestamps at the node's time.
An independent model that tested schema changes showed a loss for each of the three limits. That fix also ignored the column, and refused about half of 300 concurrent column drops.

| Rejected | Reason |
|---|---|
| Refusing every old timestamp | A client with a slow clock could never drop anything |
| Keeping the greatest evicted timestamp | Changes of other tables would block a slow clock, and one fast clock would hide all other evictions |
| Success without an effect for every overtaken `TRUNCATE` | A client with a slow clock would keep rows that it wrote before the statement |

**Cost.** A client with a slow clock cannot drop or truncate what another client has created within that error. A `TRUNCATE` takes one more barrier.
One that another client's overtakes before that barrier equals a delayed one, and is refused: on a loaded machine with a development build, 3 of 300 from 8 threads,
and none of 200 from 2 threads or of 300 at once. None of 300 concurrent column drops was refused.

**Tests.** `DelayedTruncationTest.*` and `SchemaCommandTest.DelayedProposalDiscardsNoDataOfALaterChange`.

**Open.** No node can tell these pairs of runs apart, and in the second run of each, the statement must succeed. `DelayedTruncationTest.StillDiscardsLaterWrites*` are expected failures.

| The delayed statement | Has the same bytes and arrival time as |
|---|---|
| Has no timestamp, and its connection stays open | A new one on a connection that was idle. Drivers spread successive statements over such connections |
| Is from a clock that is fast by the delay, give or take 1 s, and arrives before the time on its repetition | A new one from a correct clock, after a statement of another client with a fast clock |

## Gaps of the index

An independent model that tested the `CreationIndex` found the first three with real processes, and the last by reading. The first is a regression.

| Symptom | Cause | Fix |
|---|---|---|
| A delayed `DROP` discarded an object that a client with a slow clock, or without timestamps, had created again | The repetition erased the entry, and with it its own timestamp | The statement is also compared with those of the last 256 outcomes that precede the creation of what it discards. Later outcomes do not count, so concurrent column drops still pass |
| A `TRUNCATE` that was delayed by under 1 s was applied after an earlier statement from a fast clock | The entry kept the future timestamp, which a current statement ignores | The same |
| A single node applied a statement that arrived together with the FIN of its connection | The check ran before the reader had consumed the end of the stream | The socket's TCP state is read at the start of the execution too |
| A client with a constant timestamp could never drop what it had created | An equal timestamp counts as a repetition | A timestamp counts as absent if it is over an hour from the arrival time, and the target's `CREATE` or `ADD` had it too |

**Cost.** A client cannot drop what it has just created while its clock is behind the timestamp of another client's earlier statement for that name.
A constant timestamp is still refused while it is within an hour of the time, and in a second `TRUNCATE` or `DROP` of a table that another client created: that equals a driver's repetition (`DelayedTruncationTest.KnownIssue*`).

**Tests.** `DelayedTruncationTest.Drops*OfACreator*`, `.EarlierStatementOfAFastClockHidesNoRepetition`, `.ClientWithAConstantTimestampDiscardsWhatItCreated`,
and `test_single_node_refuses_a_drop_whose_connection_has_ended`.

**Open.** After 256 further metadata changes, the first two return. `DelayedTruncationTest.StillDiscardsLaterWritesOfASlowCreatorAfterAnEviction` is an expected failure.
A fix would keep entries for dropped names for an hour, which changes the format of the metadata state; that is untried.

## Dropped keyspaces and absent targets

An independent model that tested the comparison with recent outcomes found two more cases with real processes. In both, the creator sends no timestamps.

**Fixed.** A delayed statement on a table was not compared with a later `DROP KEYSPACE`. The proposer now includes the outcomes for the keyspace that precede its last `CREATE`.
`is_discarded_by` is unchanged, because it also decides the effect of log entries. The cost above now extends to a keyspace that another client has dropped.
Test: `DelayedTruncationTest.DiscardsNothingAfterItsKeyspaceWasDroppedAndCreatedAgain`.

**Open.** A repeated `DROP ... IF EXISTS` of an absent target changes nothing, so no outcome has its timestamp, and the delayed original drops what is created next.
`DelayedTruncationTest.StillDiscardsLaterWritesAfterARepetitionWithoutAnEffect` is an expected failure. A fix would log such statements; that is untried.

## Only the CREATE KEYSPACE has a timestamp

**Symptom.** A delayed `TRUNCATE` or `DROP` of a table or column discarded rows if no later statement but the `CREATE` of its keyspace had a timestamp.

**Fix.** The statement is compared with that `CREATE` too.

**Cost.** A client with a slow clock cannot truncate or drop even its own table in a keyspace that another client has created within that error. Its statement equals a delayed one.
The tests of `SlowClockTruncationTest` send such a statement, so their keyspace is created without a timestamp.

**Tests.** `DelayedKeyspaceTest.*`.

## Statements that queue for 10 s (open)

`NodeTest.KnownIssueQueuedSchemaStatementsAreRefused` pipelines 60 `CREATE TABLE` statements over a link of 150 ms. Two fixes were considered by reading, and none was built.
Exempting the time in the queue weakens the fence: the client may have repeated the `CREATE` elsewhere and dropped the table since. Ending within 10 s needs several proposals in flight,
but each precondition must see the effects of all earlier ones.
