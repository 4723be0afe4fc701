# The fence against outdated metadata, and truthful errors

## Problem

Storage and replication knew no schema, so "a schema change needs no version check between replicas" looked like a
simplification. It lost data in 19 of 19 trials: a node that was paused during `DROP` and `CREATE` sent QUORUM writes with the
old table id, and the replicas acknowledged what their storage then discarded.

Separately, `Overloaded` meant "unknown" inside the server and "not applied" to drivers. An unlogged batch of 200 list
appends of 30 KB failed on an idle cluster, and the driver's retries tripled the elements of 130 partitions.

## What a request carries

| Option | Result |
|---|---|
| One epoch per connection, sent when it changes | Costs no bytes per request, but a hedge would claim an epoch newer than its plan. It needs a second check at completion, on a path without a coroutine to put it in. Not built. |
| `TableSchema::version` | Changes with every `ALTER`, so a new comment would refuse requests. |
| **The epochs of the plan's placement and schema** | Two varints. If both equal the replica's, the gate has nothing to look up, which is cheaper than the ring lookup that each read had before. Chosen. |

The replica remembers in memory when each table last changed. After a restart it assumes that this happened at its
first epoch, which costs a lagging sender one fetch and avoids a new metadata format.

The batch log is fenced by the last change of any table. Otherwise a stale coordinator's record is stored, and its replay
skips the part for the old table id.

**Wrong guess:** refuse every sender whose placement is two changes old, since barriers separate the stages. Joins extend a
running transition without a barrier, and a test with three joining nodes saw a refusal. Only the end of a handover changes
replicas, so only that moves the limit.

**Found in review:** a replica that had confirmed a removal and restarted from an older disk acknowledged a stale coordinator's
write in the round trip before it had its peers' metadata, and the write was lost. A restarted node now exchanges only control
messages until then, as one without metadata already did.

## Planning again

A write that a change overtakes after it got its lease may already be in its coordinator's own log, and replay then spreads its live columns. Evaluating the
statement again would append to a list twice, and give `now()` in a key a second row. So the mutation gets the table's current
id, and is sent again with the same timestamps. Only if that is impossible and all of a request's tables are gone is it
planned from its text, because then nothing of it is visible any more. An error of that second plan is reported as `WriteFailure`.
It first was `Invalid` or `Unprepared`, but in 2 of 300 seeds a client had read the write before the `DROP`.

A write that names a dropped column cannot be converted, and ends with `WriteFailure`. If it is in the coordinator's log, its other
columns spread. That is the state that the whole write, followed by the `DROP`, would leave, and the error allows the write to be applied.
A write that starts after the `DROP` gets no lease and [stores nothing](../bugs/replication/stale-write-spreads.md), so it is planned from its text.

## Writes below a quorum

The gate protects a write only if it needs the answer of a replica that has the removal. A node that had been paused acknowledged
a write at `ONE` from its own log before the refusals arrived, and the write was discarded with the old table id or column id.

| Option | Result |
|---|---|
| Send the write again when a refusal arrives after its acknowledgement | Resurrects a write that preceded the removal and was delivered late. |
| Every write at `ONE` waits for a majority of the live replicas | `ONE` gets the latency of `QUORUM`. |
| Refuse writes without a lease from the metadata quorum | Exact, but an isolated node refuses `ONE`. |
| After healing, convert the logged writes that are dated after the removal | A skewed clock resurrects truncated rows, and another column type has no conversion. It also needs the removal's time in the replicated state. Not built. |
| **A lease from a majority of the range, skipped if none answers** | Covers every node that reaches its peers. Chosen for all removals. |
| **The removal waits for all replicas** | Exact. Chosen for `TRUNCATE`, as in 0.1.0, and for renames and the default TTL. |

If a majority accepts the definition after time *t*, the barrier had not passed at *t*. The barrier then waits for longer than a lease, so
a write that starts within the lease precedes the removal's success. That wait is what keeps the lease short: 25 ms. The query precedes
the log write, so a refused write at `ONE` stores nothing.

**Wrong guess:** that `TRUNCATE` needed all replicas only for lack of a gate. With a quorum it succeeded beside an isolated node, whose later
writes at `ONE` were then lost.

A lease does not cover an isolated node. That node gets the same messages whether its write at `ONE`
precedes the change or follows it, and so do the others. The first history must use the old definition and the second the new one. So without
trusting clocks, either `ONE` or the change has to be unavailable during the isolation, or the write is ordered before the change.
That order is harmless for a `DROP`, which discards the write either way, as long as the [creation of the dropped name](../bugs/schema/write-to-recreated-name.md) waits.
After a rename or a new default TTL it would store other data, so those wait for all replicas.

## Waiting for queue space

| Option | Result |
|---|---|
| The replica stops reading the connection | Keeps order and needs no memory, but checks of reads share that connection. |
| The replica queues the write | Is only a larger log queue, and a fence would have to wait for writes that are not accepted yet. |
| **The coordinator sends it again** | The bytes are already charged there. The pending set needs no order within a stream. Chosen. |

The coordinator waits for its own log first, because a write that bypasses it is replayed by both other replicas. It gives up
after an eighth of the timeout if those suffice, so that a stalled disk delays one write and not all.

The queue's limit used to include the new record, so a record above the limit was admitted only into an empty queue, which a
busy core never has. It may now exceed the limit by one record.
