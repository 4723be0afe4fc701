# Clock steps and paused nodes

## Problem

Write timestamps were `max(last + 1, now)`. After a forward step of an hour was corrected, a core kept
issuing timestamps from the future for that hour, and its writes beat later ones of other nodes. Other
uses of the wall clock had the same flaw, or made a wrong reading permanent.

## Decisions

The options were compared by reasoning, and `ClockStepTest` has a case for each row that changed.

| Use | Decision | Rejected |
|---|---|---|
| Timestamps and list positions, also in the client | Follow a backward step of over 1.1 s, and stay increasing below that | Telling a correction from a wrong backward step by the monotonic clock: a clock that is fast from the start has no forward step to undo. |
| Purge fences and horizons; deletion of a dropped table's snapshot | `ConfirmedClock` ignores a forward step for a day | The slowest replica's clock alone: one wrong time server steps all nodes, and the step makes every repair due. A rate limit: a step that lasts ten minutes still passes the margin. |
| Replay of logged batches | Also reads rows from the future, and all rows after a backward step | |
| Expiry in reads, `now()`, the cached wall time (1 ms), the repair schedule, gossip versions | Unchanged: they keep no reading, or already recover | |

The first design detected the step from the time that a statement passes to `issue_timestamp`. That time
is from the start of the request, so a batch that ran for over a second would have reset the clock between
its own list appends. The step is detected where the wall clock is read.

## A write that waited at a paused node

Clients should hedge writes. The first copy waits in the socket of a paused node, and used to get its
expiry when the node resumed, which brought an expired row back.

| Option | Outcome |
|---|---|
| Count every TTL from the client's timestamp | A slow or logical client clock expires rows at once. |
| Let the earlier expiry win a tie | Differs from Cassandra and from earlier releases, whose replicas would not converge. |
| Refuse all writes just after a pause | Fails new requests too, and no interval is known to be long enough. |
| Use the client's timestamp only if it lies in a pause that has just ended (chosen) | Two comparisons per write. It also lets the purge fence refuse a copy that waited past a purge. |

At first, a client whose clock was slow by less than the pause lost that much of its TTL for 2 s, so a short-lived row
could be expired when it was acknowledged. Now the timestamp must also follow the start of the connection, and the
connection's last write must have had a current one. Only a slow client's first write on an old connection remains ambiguous.

A copy that the network delayed cannot be told from the write of a client with a slow clock.
