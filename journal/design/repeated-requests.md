# Delayed and repeated requests

## A retry restarted the TTL

**Problem.** A retry or hedge that arrived after the first attempt's row had expired made it visible again.

| Where the TTL starts | Result (by reasoning) |
|---|---|
| At the client's timestamp | A slow client clock, or a backfill, expires acknowledged writes early |
| At the arrival, less the elapsed time that the client states | It misses the delay of the retry itself, which is the long one |
| At the first attempt, in the servers' wall time | A forward step of their clocks after the client's reading expires acknowledged writes early |
| At the first attempt, in the monotonic time of the connection's server | Chosen. No wall clock matters, and a connection never outlives its server process |

The client treats the reading as taken when it asked, adds 0.1% for drift, and counts a suspension of its machine. So the time is never early, and
at most a round trip plus 0.3 s late. It costs one `OPTIONS` for each connection in 5 minutes, and 38 bytes for each repeated write. First attempts are unchanged.

An expired cell hides older values like a tombstone. With an expiry before the horizon, one replica could purge it before the others have it. So the expiry is at most half the purge margin in the past.

**Defined behavior.** A request without that time gets its whole TTL from its arrival: each request of a stock driver, and a first attempt, even if its hedge overtook it.
CQL counts a TTL from the execution. The request has the same bytes as a job that writes the row again with the same timestamp to renew it, and shortening that one would lose an acknowledged write.

**Tests.** `ClientTtlTest.*` and `LateWriteTest.CopyWithoutTheTimeOfItsFirstAttemptGetsItsWholeTtl`.

## A write without a timestamp

One that waits at its client gets the time of its arrival, and one that waits at a paused node gets a time about 0.1 s after that. Both times lie between the
send and the acknowledgement. The write therefore beats only writes that were concurrent with it, and concurrent writes may take effect in either order.
This is the defined behavior: no read can show a violation of a promise.

**Tests.** `WriteArrivalTest.WriteWithoutATimestampBehindAFullWindowGetsOneBeforeItsAcknowledgement` and
`test_write_at_a_paused_node_gets_a_timestamp_between_its_send_and_the_resumption`.

## A delayed DROP or TRUNCATE

The [earlier fixes](../bugs/schema/late-schema-statement.md) left three cases in which the client had sent timestamps.

| Case | Fix | Cost |
|---|---|---|
| The client's clock is fast by about the delay, so the statement looks current | It is compared with future timestamps too, unless its connection is too young for such a delay | After a fast client's statement, a correct client on an old connection gets `Unavailable` for the length of the skew |
| The repetition's timestamp is evicted by 256 changes, and the creator has another clock | A creation inherits the timestamps of earlier statements for its name. The index keeps 256 names; those of evicted names count for all names | Up to 16 timestamps for each creation |
| The repetition is a `DROP ... IF EXISTS` of an absent target | It is logged, and fails as an entry in every release | One log entry |

Keeping dropped names for an hour was the plan. That needs a clock in the state machine and has no size bound, so eviction became conservative instead.
Simply comparing with all future timestamps would have left an operator no way around a fast client; now a new connection is one.

Objects from before 0.3.0 had a creation time estimated by the node's clock, which a fast client's clock defeated. The estimates are deleted. Every peer now
records creations, and an older cluster is upgraded by stopping all nodes, which closes every connection that could hold a statement.

**Defined behavior.** Without a client timestamp, a delayed statement takes effect when it arrives, if its connection is still open. It has the same bytes and
arrival time as a new statement on an idle connection, which must succeed. A request that timed out may be applied, and the automatic snapshot keeps the rows.

**Tests.** `DelayedTruncationTest.*`; the defined behavior is `StatementWithoutATimestampTakesEffectAtItsArrival`.
