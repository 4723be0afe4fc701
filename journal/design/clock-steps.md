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
[Looking for its stored first copy](../bugs/cql/repeated-write-restarts-ttl.md) failed.

## Dating every write by its arrival

Seed 3252 of `concurrent_disk_losses,replica_divergence,flush` showed that a pause is only one of the waits. A hedged copy
waited in the admission queue for longer than the purge margin, got the time of its execution, and outlived a purged
tombstone. The same held for a socket that back-pressure left unread, and for a request that was planned again. Forwarding
was already correct, because it carries the finished mutation and its stamp.

Each request now has an interval in which it reached the host. A TTL counts from its end, so none is shortened, and purge fences check its start.

| Source of the interval | Outcome |
|---|---|
| The time at which the frame is parsed | Enough for the queue, and wrong for an unread socket or a pause |
| `SO_TIMESTAMPING` | It needs `recvmsg` on the hot path, and TCP keeps one time for coalesced segments. Not built |
| The last time at which the socket was empty | A bulk load never empties it, so its writes would seem arbitrarily old. Not built |
| `FIONREAD` samples | They miss the bytes in io_uring completions that are not handled yet. Not built |
| `TCP_INFO` samples, only while the reader lags and after a pause (chosen) | Three comparisons per request otherwise. TLS maps plaintext to ciphertext offsets, since record overhead would date writes too early |

After a pause, the kernel knows only the time of the last segment. For earlier writes:

| The connection's last write had | The write is |
|---|---|
| A current timestamp | Dated by its own timestamp, plus the measured lag |
| Another timestamp, or none; or there was no write | Refused if it needs an expiry or a timestamp and the interval exceeds its timeout. Otherwise applied, and fenced by the start of the interval |

That settles the slow client's first write, which is refused instead of losing TTL. The earlier objection to refusing, that
no interval is known to be long enough, applies only to bytes that had not reached the host.

Wrong guess: that the kernel's buffer holds whatever a client sends. A test with 400 KiB of earlier requests filled the window, and
the write waited at the client. So the 2 s after a stall of one connection are treated like those after a pause. A write that waits
there without a usable timestamp still gets a late time.

A core's timestamps only increase, so a delayed write cannot take one of them. After a second, or the write timeout, it gets its
arrival time, and follows only the earlier writes of its connection.

A backward step was first recognized by the lead of the last timestamp. After a step of 3 s and 2 s without a write, the lead was
under the threshold and stayed. The offset between the wall clock and the monotonic clock shows the whole step.
