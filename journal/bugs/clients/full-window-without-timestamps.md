# A write without a timestamp was never refused behind a full window

**Found by** an independent model that tested TTLs and pauses. Release 0.4.0 has it too.

**Symptom.** A client without timestamps sent 1,000 inserts with a TTL of 3 s to a node that was paused for 6 s. The 791 that did not fit into the receive window were dated after the pause,
so rows returned that had been written elsewhere and had expired. Without a TTL, deleted rows returned. The manual promises `Overloaded`.

**Cause.** Such bytes have an exact arrival time. Only a client timestamp made the node consider the stall before it.

**Fix.** The connection records how long a backlog of 32 KiB or more has waited. What arrives within 2 s after it may be as old, and is refused if that exceeds its timeout.
Without a pause, only a write with a TTL is.

**Rejected by reasoning.** Counting from the start of the stall, as with client timestamps: it lasts while any request waits for 500 ms, so a bulk load would be refused for no long wait at all.
Refusing every write under back-pressure: a deep pipeline would fail, although its writes are concurrent with those that they override.

**Cost.** A new write in those 2 s is refused too, because it looks the same. A model that tested this fix measured it with closed loops on an overloaded machine:
with a TTL and no fault, 64 connections with 128 writes of 8 KB in flight each had 5,068 of 49,784 refused. So deep pipelines with a TTL are not spared. `WriteArrivalTest.KnownIssueNewWrite*` is the expected failure.

**Built and removed:** "Bound the delay of a write by the reuse of a stream id". If an id recurs, that request and all later ones count as sent after the node read the previous one, unless both were in the backlog.
One run each, on three processes of a development build:

| Case | Without it | With it |
|---|---|---|
| The coordinator pauses for 2.5 s, 4 connections with 256 writes in flight | 38,101 refused | 144 refused |
| The original case, with distinct ids | No row returns | No row returns |
| The same with a TTL, but the client reuses its 500 ids after 1 s without a response | No row returns | 499 expired rows return |

The node cannot tell whether an id was freed by its response or by the client's timeout, and a stall is when clients time out. So the refusal stays.

**The fix is partial.** A further model found two gaps, each with up to 478 of 500 writes acknowledged 6 to 9 s late:

- A longer delay moved the end of the backlog past the input that the client had held. The end now stays. With two pauses in a row, no write without a timestamp is late any more.
- A timestamp from a slow clock shows nothing, but disabled the rule. After a pause, such a write with a TTL now counts like one without a timestamp.
  That has the same cost: after a pause of 2.5 s, 30,000 to 94,000 new writes of such a closed loop were refused.

With a slow clock and two pauses in a row, 313 of 500 writes are still late. So are writes in a continuous pipeline of 9 MB through eight pauses of the coordinator or of two replicas:
by up to 5.3 s, with a timeout of 500 ms. Those causes were not traced. The node measures only how long input has waited on its own host, and a client's buffers can hold it for longer.

**Tests.** `WriteArrivalTest.ExpiringWriteWithoutATimestamp*`, `ExpiringWriteOfASlowClock*` and `WriteWithoutATimestampBehindTheFullWindowOfAPausedNodeIsRefused`.
