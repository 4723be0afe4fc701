# A delayed `TRUNCATE` without a timestamp discarded later writes

**Found by** an independent model that audited the documented limits, and reproduced by another. The documents had called it unpreventable, and a test asserted it.

**Symptom.** The network held a client's `TRUNCATE`. The client waited 21 s, repeated it on another node, and wrote 100 rows at `QUORUM`. The first statement then arrived, and discarded all of them.

**Cause.** Only client timestamps identified a delayed statement. Without one, its bytes equal those of a new statement.

**Fix.** One thing is known without a timestamp: the statement was sent after its connection was opened. So its repetition is a log entry of another connection, after the epoch that the node had then.
`DiscardHistory` keeps the target, connection and epoch of the last 1,024 discarding statements, including those whose target did not exist. A statement with a possible repetition is refused. Neither it nor the
new field of the command affects the outcome of an entry, so no feature level is needed. Constant timestamps get the same check.

| Option | Verdict |
|---|---|
| Count every creation of the target since the handshake | Rejected: it refuses `CREATE` and then `DROP` through a pool |
| Count every discarding statement on the name | Rejected: it refuses `TRUNCATE` and then `DROP`, and each step of a refresh. Only the same statement, or the drop of a containing object, replaces a statement that timed out |
| Count only entries from 20 s after the handshake, since the manual asks for that pause | Rejected: it would exempt short scripts, but a client that repeats sooner would lose data |
| Close the connection after a refusal | Not needed: the bound of a connection never advances on a refusal, so a second delayed statement is refused too. Closing would fail its other requests |
| Store the wall time in the entry, for the limit of one hour | Rejected: a slow clock would end the protection. Each node notes on its monotonic clock when it learned an entry |

**Cost.** A client without timestamps that truncates one table twice within an hour, through two connections of a pool, gets `Unavailable` with the remedy. No rule can avoid that, because the node sees exactly the same
bytes in both cases. Of the listed drivers, only the Rust driver sends no timestamps by default. The metadata grows by at most 29 KB.

**Tests.** `RepeatedStatementTest.*` and `DiscardTimelineTest.*`. They replace `DelayedTruncationTest.StatementWithoutATimestampTakesEffectAtItsArrival`, which asserted the loss.

**Gaps of the first version.** An independent model that attacked the fix found two more losses. A delayed statement *with* a timestamp discarded the writes after a repetition *without* one. And a delayed
`default_time_to_live = 3` overrode a later reset, so 100 of 100 later rows expired. Entries without a timestamp now count for every statement, and default TTLs and replication changes are recorded too. Between two of those
that both have timestamps, the later one wins. `RENAME` and the other options are not ordered, because their delay discards nothing.

A further independent model found what that costs without timestamps: through a pool, `DROP TABLE IF EXISTS`, `CREATE TABLE` and then a default TTL is refused, and so is `CREATE ROLE` after `DROP ROLE IF EXISTS`. The node sees the same
bytes as for the delayed statements, so the refusals stay, and the Rust driver needs its timestamp generator.
