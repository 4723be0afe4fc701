# An abandoned copy of a write arrives after a schema change (open for stock drivers)

**Found by** an independent model that tested clients, on real processes.

**Symptom.** The C++ client hedged an idempotent `INSERT` during a second of packet loss, and it succeeded. TCP delivered the first copy later.

| Change in between | Effect |
|---|---|
| `TRUNCATE`, or `DROP` and `ADD` of the column | The value returned |
| A new `default_time_to_live` | The acknowledged row expired, because the expiring cell wins a tie |

**Cause.** A copy is planned with the schema at its arrival, and nothing told the node that it was older.

**Fix.** Each attempt of an idempotent write carries the last schema change count that its session has been told. A node refuses it for a table with a
later version, and reports its count. The client sends the write again only if it still waits for it. So every executed copy was sent after the table's last
change was committed, while its call had not returned. No clock and no timestamp takes part, so a backfill or a wrong clock is not refused.
The check also runs when a node plans a waiting write again, and the refusal then tells whether the earlier plan may have been applied.

**Cost.** 31 bytes and one copy of the frame for each idempotent write, and one more round trip for the writes that a session sends between a change of their table
and the refusal or schema event that tells it. A count for each connection was tried first: each connection's first write to a new table was refused. Prepared reads and other writes carry nothing. The client and the node both need this release.

| Considered | Verdict |
|---|---|
| Reset a connection that has an abandoned copy | It recalls only what is in the client's kernel, not what is in a proxy or a paused node, and fails the connection's other requests |
| State the send time by the server's clock | The allowance for drift would refuse writes for up to 0.3 s after each change |
| Let the cell without an expiry win a tie | Releases would not converge, and it covers only the TTL |

**Why stock drivers remain affected.** In one run, the network delays a copy with the timestamp T past a `TRUNCATE`. In another, a backfill, or a client
with a slow clock, sends the same write after the `TRUNCATE`. The node gets the same bytes at the same time. It must discard the first and keep the second.

| Considered | Verdict |
|---|---|
| Discard or refuse a default timestamp that precedes the change | It loses or refuses the second run's write. Reloading a truncated table with its original timestamps is plain use |
| Do so only if the connection's earlier timestamps were current | The same for a backfill on a shared connection, and after a backward step of the client's clock |
| Answer `Unprepared` once on each connection, so that only a waiting client repeats the write | The Python driver prepares and executes again even if its request has a result (`_execute_after_prepare` checks only for an exception), and may prepare on another connection. It does not cover unprepared statements |

With speculative execution or retries of writes, stop the writers or close their connections before such a change.

**A failed attempt for the default TTL.** Commit 7481dfbd let a write that might precede the change, by its connection and its protocol timestamp, read its rows and keep the expiry of each equal cell. That passed the case of the delayed copy.
An independent model then showed a worse loss, which needs no fault: a script raised the default TTL and rewrote the rows with their own write times, and the 200 of 300 rows of the first second expired at the old time.
Exempting `USING TIMESTAMP` would not help drivers that pass the write time as the protocol timestamp. Such a rewrite and a delayed copy are again the same bytes, so the change was reverted.

**Tests.** `AbandonedWriteTest.*`. The expected failures are `KnownIssueCopy*`.
