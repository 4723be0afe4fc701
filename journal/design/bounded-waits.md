# Waits that hold a shared resource

Five bugs had one cause: a request waited without a deadline, and held a slot or memory that other requests need.
The rule is that a request waits only until its deadline, and holds only slots of its own kind meanwhile.

## The waits

| Wait | It holds | Its bound |
|---|---|---|
| An `after_sync` read, for the log | A slot of such reads | The request's timeout. Before, none, with a slot of cache misses |
| A scan, for one of 4 turns | A slot of scans | The request's timeout. Before, none, with a slot of cache misses |
| A scan's step, for the other cores | One of those turns | None. Nearly every span needs every core, so a frozen one makes the node useless for scans anyway. Coordinators avoid it |
| A cache miss, for the disk or `MissQueue` | A slot of cache misses | The queue's length. Its round ends at the deadline, and moves to other replicas before |
| A read or scan, for newer metadata | Its slot | 100 ms |
| A read of rows above 32 MiB, for its turn | Its slot, and the memtables | 5 s in the foreground |
| A read of deleted rows | The memtables | It fails after 1,024 blocks if writes wait. That now includes partition tombstones |
| A write, for its lease, memory, the log's queue or replicas | Request memory | Its deadline |
| An increment, for the rounds before it | The leader's queue | Its deadline. The round itself must await its sync, or it would reuse a shard version. The leader refuses new increments while a commit takes over 1 s |
| A relayed read, write or part of an `IN` query, or `PREPARE`, for another core | Request memory | `run_on_core_until()`. Before, none |
| A request, for core 0: an unknown name, a clock comparison, a fetch of metadata | Request memory, or that of RPC handlers | The same |
| A schema statement, or a relayed write above 256 KiB | Request memory | A bounded empty call comes first. The real call was [bounded later](../bugs/overload/frozen-core-during-a-call-or-join.md) |
| Repair, streaming and catch-up, for the log's queue or its sync | Their own concurrency, and RPC handler memory | None: back-pressure is their purpose |
| Admin commands, metrics and recovery, for all cores | Their own connection or loop | None |

## Calls between cores

Returning at the deadline is a use after free, because the other core has references to the caller's data. No option was measured.

| Option | Result |
|---|---|
| The destination claims a call atomically, and the caller can withdraw an unclaimed one | It copies nothing, but the calls that had started when the core stopped never end. Rejected |
| Answer the client at the deadline, and keep the request | Its memory stays taken, which was the outage. Rejected |
| Owned copies, abandoned at the deadline | The two cores' timers race, and the loser is the owner's error, with its replica counts and write outcome. Rejected |
| Owned copies, abandoned only if the destination also ignores a probe | Chosen. A busy core ends its calls itself, as before |

A relayed request costs a copy of its key and mutation, a timer and two coroutine frames. One that arrives on its owning core costs nothing.
Abandoned copies are outside admission, so 4 MiB of them make the core count as frozen at once. Otherwise that takes 3 s, as for a silent peer.
It is counted in ticks, because after a pause of the whole process every probe looks old.

## Refusing requests

A peer's refusal alone does not make a core refuse its clients. After each end of a suspension some peer still refuses for a few milliseconds, and core 0 usually fetches the change at once.
A silent core 0 alone does not either, because the other cores can serve until the metadata changes. Both together do, until core 0 answers.

## What remains

Core 0 may install a new address only after all other cores, because it then fences the previous process. So a join or a move stopped all publications beside a frozen core, until a [later fix](../bugs/overload/frozen-core-during-a-call-or-join.md).

A rebooted node still waits for a witness with a frozen core. That core may hold the only other copy of a write that the two acknowledged, and its siblings keep acknowledging writes that no observation covers.
An answer without it would be the answer of a dead replica, and `RollbackOfWritesBesideAPausedCoreCausesNoStaleRead` shows the stale read that follows.

## A test that hung once

On an overloaded machine, `test_schema_statement_is_refused_before_any_effect` once got no response, and the statement was applied after the thaw. The node had logged no frozen core, and 18 further runs passed.
The harness froze the newest thread with the core's name, and a new I/O worker has that name until it first runs. It now takes the oldest. That guess was wrong: the test hung again, because of the [end of a handshake](../bugs/overload/handshake-awaits-first-core.md).
