# Counters

**Problem.** Budget pacing needs a sum that many bidders change. A sum over 100,000 event rows took 13.6 ms, and a read followed by a write kept 181 of 1,000 concurrent increments.
An increment must survive crashes, old and empty disks, topology changes, repair and restore without counting twice, and a counter must not grow with restarts.
[Counter internals](../../docs/internals/counters.md) describes the result. [Lineages](counter-lineages.md) and [new timestamps](counter-timestamps.md) later replaced the wait before folds, and the dating of groups.

## What is stored

These were compared by reasoning. Only the last was built.

| Option | Result |
|---|---|
| One cell for each delta, summed up below the purge horizon | A busy key has 10 minutes of cells, and grows for as long as a replica is down |
| Totals in memory for each incarnation, so a leader never reads | An evicted counter needs a new shard, so each increment of a cold one adds a cell. A total also cannot see a deletion, and brings back what that removed |
| One shard for each node, continued after a restart (Cassandra) | An old disk overwrites a total with a smaller one. A quorum read at the takeover fixes that only for one quorum level, and needs a further round to order the versions |
| A cluster-wide epoch in the metadata log, sealed after restarts | It would also fold removed nodes, but every restart anywhere gives every counter new shards, and restored shards can be below the sealed epoch |
| One shard for each incarnation, read from the local store before each round | Chosen. It needs no cache of totals, no new file and no log entry |

The first plan was a leader that never reads. Deletions ended it: a leader that has missed one either restores the deleted total, or writes under the tombstone and loses acknowledged increments.
So each round reads at the request's level. Requests for one partition share rounds, which makes that read free on a busy key.

## Folding

| Option | Result |
|---|---|
| Add retired shards to the leader's own, and delete them | Two processes of a node can both do so, if the first write is delayed |
| A base cell, and a tombstone for each folded shard | Written first, and replaced before it ran. Compaction purges a tombstone only if the memtable has no older data of the partition. All shards have one timestamp, so a busy counter would keep a tombstone for each restart for ever. Snapshots from before and after a purge would also count a shard twice |
| A base that covers lower generations, by a rule of the merge | Chosen. Nothing is purged, and snapshots of any age merge in any order |

No number orders the processes of a node across an old disk. Each counter therefore has its own generations, and the read at `ALL` makes them monotonic.

## Timestamps

With the time of its last increment as a shard's timestamp, a deletion of a busy counter would lose to the next round and remove nothing. So a shard keeps its first timestamp.
That puts old counters below the timestamp floor, which exists to refuse such writes. Starting a new group whenever the floor passes is safe, but grows with time.
It is needed only if a tombstone that the leader lacks can become purgeable in the next purge round, so it happens only while the horizon is older than `gc_grace_seconds`.

## Checks

- The first checker gave increments ascending powers of 4. Of two totals with one version the larger wins, which was then always the later one, and that could hide a reused version. The deltas now descend.
- Seeds catch five of the eight planted bugs within 14 seeds each. Two others survived 150 seeds, because a restarted node normally catches up before it serves, and a quorum read usually returns the missing version. Directed tests catch those two, and the one of a discarded span. [Atomic batches](#atomic-batches) added six more.
- No test fails if a fold reads only the local replica. The leader's own disk has all acknowledged shards of its node, and a rebuild copies from all peers. The read at `ALL` is for a delayed base after a disk loss, and rests on the argument alone.
- 1,200 seeds passed with the first checker, and 1,200 others with the present one.
- The audit's `processes`, `disks` and `topology` schedules each passed once with `--counters --backup`: 182,000 acknowledged requests, and 787 with an unknown outcome.
  An earlier run of all three on one cluster was stopped without a verdict, because a decommission waited for an isolated replica. Latent corruption from `disks` is the probable cause.

## Timings

`tests/drivers/go/counter_benchmark` with gocql at `QUORUM`, 512 requests in flight, three nodes of one core, and the `dev` build. The machine had a load of 60 to 90 on 32 cores,
so these two runs of 3 s show only rough ratios. Each entry is requests per second, and the CPU time of all nodes for one request.

| Keys | Run | Increments | `bigint` writes | Counter reads | `bigint` reads |
|---|---|---|---|---|---|
| 1 | 1 | 30,000, 23 µs | 33,000, 26 µs | 31,000, 13 µs | 41,000, 11 µs |
| 1 | 2 | 67,000, 8.0 µs | 51,000, 12 µs | 46,000, 5.8 µs | 60,000, 5.2 µs |
| 1,000,000 | 1 | 50,000, 42 µs | 64,000, 25 µs | 113,000, 15 µs | 65,000, 22 µs |
| 1,000,000 | 2 | 47,000, 32 µs | 53,000, 21 µs | 61,000, 15 µs | 46,000, 18 µs |

The target of 50,000 increments per second on one key was met in one run of two; plain writes were as slow in the other. Of the million keys about 14% existed, and all fitted in memory.
A quiet machine and data larger than memory remain to be measured. One statement that increments 100, 1,000 or 10,000 rows of a partition took 6 to 8, 8 to 13 and 59 to 86 ms.

## Atomic batches

The manual first said that a statement or batch is atomic within a partition, like any other write. A check on real processes refuted that: one of 42,000 reads at `ONE`, on a replica that had just restarted,
showed a part of a batch. A shard is cumulative, so a later increment of `a` carries the `a` part of an earlier statement on `a` and `b` to a replica that has missed that statement. No total was wrong.
With increments at `ONE` and the loss of the leader's disk, the partial row stayed. The first fix covered one row, and withdrew the promise across rows. The second restores it.

A write that carries a total must carry all statements in that total, unless its receiver has them. So a design must send more, start new shards, or let the receiver refuse. Only the first and the last two were built.

| Option | Verdict |
|---|---|
| Each round sends the leader's other shards of its rows again | The first fix. It covers no second row, no shard below the timestamp floor, and no column that was deleted since |
| Each round sends all of the leader's shards of the partition | An increment costs as much as its partition |
| The leader remembers what undelivered rounds have changed together, and sends that again. If that set is full, it draws a new incarnation | It looked complete. But beside a dead replica the set fills again and again, each time every counter of the core gets a new shard, and nothing folds. So counters grow with the traffic for the whole outage, also those that are in no batch. It also depends on delivery state across topology changes |
| A replica refuses a total whose earlier batches it lacks, and copies the partition | No growth at all, but it changes the write path and the replay of all tables. A returning replica could not join a quorum until it has copied, and over 256 partitions become a full repair |
| **A shard for each row set, which is always written whole** | Chosen. Atomicity needs no state in the leader and no knowledge of replicas, and an increment of one row writes the same cells as before |
| **Shared row sets, once a group has over 16 shards** | Chosen as well, as a cache that can be dropped at any time. See below |

Row sets alone have one bad case: a static total that is incremented with a new row each time gets one shard for each row until a fold. With folds it has at most 10 cells. Without them,
3,200 statements would leave 3,200 shards, and with shared row sets they leave at most 83. A shared set is written whole in each round, so its size follows the number of cells that the round reads anyway.
That growth ends once a set holds all rows, unless they exceed 64 KiB. It is then one shard for about 1,000 statements, for as long as the outage lasts.

The first limits were 4 KiB for a statement, and as many rows as the largest counter has shards. A review ran batches of random rows beside a dead replica, which that served badly.
The table has statements per second in three successive parts of an outage, with 4 in flight, the `dev` build and a machine load of about 100. Each is one run, so only the trends mean anything.

| Batch | Before atomicity | First limits | Present limits | Log bytes for each, at the end |
|---|---|---|---|---|
| 5 of 200 rows | 338, 287, 189 | 143, 63, 53 | 144, 151, 181 | 11,500, against 320 before atomicity |
| 100 of 300 rows | 298, 214, 136 | 23, 13, 11 | 247, 223, 179 | 17,200 |
| 5 of 2,000 rows | | | 149, 106, 95 | 23,900 |
| The static row and 1 of 10,000 | | | 201, 175, 129 | 7,400, against 122 before atomicity |

Two designs for a deleted member of a row set were dropped. Sending its tombstone would bring a part of a deletion of several rows. A count of the members in each version
detects any missing one, but a fold of the static total would then end the shards of all rows. Hashing the tombstones into the id has neither effect.

The path of a shard grew from 21 to 33 bytes: 8 for the row set, and 4 because a busy static total starts hundreds of generations per second, which would exhaust 32 bits in months.

### Folds can split a statement too

A base hides a late version of its own counter, but not the same write's shards of other counters. Reasoning found two such cases, and no seed had either.

- The write is in a replica's stalled log during the read at `ALL`. A first test with a stall of 1 s passed without a fix, because a restarting leader waits for its witnesses to sync. With 30 s it returned 11 and 101
  instead of 111 and 101.
- The write is only in an image of the leader's disk, which returns after a fold on another disk.

| Option | Verdict |
|---|---|
| A fold reads twice | The first fix, since removed. It covers only the stalled log |
| New groups after each loss or rollback of a disk | They never fold, so a counter grows by 85 bytes with each loss. It also misses a rollback that no witness can detect, and an image of a peer |
| **A leader folds only once the purge horizon has passed its start** | Chosen. Purging already ensures that no older write returns. A counter keeps one shard for each restart, and shares row sets, for 10 to 13 minutes longer, or for as long as purging is held back |

By reasoning, an operator can still bring such a write past the cutoff: with a restore into the live table, with `accept-data-loss`, or by starting a superseded copy of a node that took increments at `ONE` while it was isolated. None was tried.

A deletion can also separate the increments of a batch, if its timestamp is between those of their counters. One timestamp for a whole batch would need a group for each batch, and groups never fold.
The manual defines that result. Cassandra's CQL reference guarantees nothing for a counter that is updated after its deletion.

### Checks of atomicity

- `CounterSetTest` runs 1,000 random histories with deletions, floors, restarts, evictions and delayed folds, and gives each write to a replica that has missed all others.
- On real processes, a replica that catches up at 64 KiB/s showed partial batches at `ONE` before the change, and none after it.
- Seeds 1 to 800 with `--counters` passed before folds waited for the horizon, and 1 to 1,100 afterwards.
  The wait reduced the folds in 600 seeds from 5,234 to 159. Increments by 0 of whole partitions, also after the faults, raised that to 351 in 300 seeds, which pass. With one row set for all rows planted, the first seed to fail was 93, then 582, and 217 once a read at `ONE` followed half of the writes. Directed tests catch the five other new planted bugs.

## Costs

- A cold counter costs a disk read for each increment.
- An increment needs its leader's disk and cannot be hedged, so a stalled replica makes its increments time out.
- The cells of a removed node stay, about 85 bytes for each counter that it led.
- Beside a dead replica, 200,000 statements on a static total and a new row each kept a rate of 4,800 to 5,200 per second, against 4,600 with all replicas, and a read took about 1 ms (`dev` build).
- Shared row sets trade growth for write amplification whenever no fold runs, which includes a leader's first 10 to 13 minutes. Batches of 5 random rows logged 11,300 bytes with 200 rows and 24,000 with 2,000, against 320 before atomicity.
  The latter ran at about 95 per second, against 503 before sharing started. A static total with one row logged 23,300 after 12,000 statements, against 122, and was still rising towards the limit of 64 KiB. A dead node's backlog fills 35 to 190 times sooner.
- A counter that is in batches with many different rows costs a fold, a read at `ALL` and a write, for each 9 of them.
- Tables without counters pay a few predictable branches in each write, and one in the merge of each collection element.
