# Purging tombstones without resurrection

## Problem

A tombstone may go only when no older copy of its row exists anywhere: on another replica, in a
catch-up backlog, or in a delayed message. Cassandra assumes that this is so after
`gc_grace_seconds`, and resurrects rows when a repair is late.

## Options

None of the rejected options was built; each fell to a counterexample or a cost on paper.

| Option | Outcome |
|---|---|
| Purge what is older than the last repair | A coordinator with a slow clock writes a tombstone that looks repaired and is not. Replicas must refuse such writes *before* the repair. |
| Refuse every message older than the horizon | Read repair can copy an old row in a new message while the repair is still running. Copies need a fence at the repair's *end*. |
| Fence copies by wall time | A fast clock passes the fence. Safety would depend on clocks. |
| Fence copies by the metadata log's epoch | Works, and any node can stamp. It needs a Raft entry and a metadata quorum for each round. Unnecessary once only replicas coordinate. |
| Keep horizons in the metadata log | A rebuilt node would learn them for free, but 1,000 nodes have 12,000 ranges, and every entry goes to every core. |
| A horizon per table and range | The state file grows with the number of tables. |
| A horizon and an epoch per range, for all tables, stored by its replicas (chosen) | A client's write costs one comparison. A keyspace with one replica waits for the replicas of the others. |

## Wrong first guesses

- *One time is enough.* With a single time H, a delete at H - 1 s and a concurrent write with a lower
  timestamp at H + 1 s fall on different sides: the write is replayed after the purge and becomes
  visible. So the horizon lies a whole margin below the fence.
- *The leader can pick the time.* A leader with a fast clock would make itself refuse all writes. The
  probe takes the slowest clock.
- *Replays can use the prepare step's time.* A round that starts after an outage would then discard
  the catch-up backlog before any repair had replaced it. Replays are fenced after the repair.
- *A recovering node can merge.* It can lose the file with a tombstone and keep the file with the row,
  after its peers have purged the tombstone. It must discard the span. A node decides that from its
  peers' epochs, and the fence step, which needs the same process that was probed, ensures that all
  peers have announced one before any purges.

## The default of gc_grace_seconds

The protocol needs no grace period. The default stays at 10 days because purging also ends
last-write-wins for later writes with older timestamps, which backfills rely on.

## What the tests showed

- The first recovery code and the repair stamp each read the state at one token of a ring range. A
  test whose round covers only part of a range, as after ranges are joined, resurrected a row from an
  old disk and left repair refused by the fence. Both now examine every token of the range.
- The random simulation catches purging without a repair (planted bug `purge_without_repair`, seed
  89). It missed a removed time fence in 600 seeds: a seed lasts about 9 virtual seconds, and the
  fence matters only if a write is delayed across a whole round and a compaction. The directed tests
  in `tests/simulation/purge` cover the fences.

## Rounds without a repair

With a TTL of 5 s and 30 MB of live rows, a disk grew to 2.2 GB in 330 s: the horizon moved only with the daily repair,
and expired values then stayed for `gc_grace_seconds`.

| Option for the repair step | Outcome |
|---|---|
| Repair every few minutes | It reads all data each time. Not built |
| Require one full repair after every topology change, and trust cursors from then on | A new cluster would repair during its first load, and one join would repair every range. Not built |
| Ask each replica whether catch-up has delivered its log to each other one (chosen) | Streaming already used that request to skip a source. It refuses while a repair mark exists, and every event that voids a cursor sets a mark or a loss |

The rounds of one node run together. They share the confirmations of each pair of nodes, and the saves of `purge_state`.
Data that diverged silently under version 0.1.0 is not detected by cursors; tracked reads have the same assumption.

A resurrection needs a purge, a compaction and a read in one short seed, so the random simulation rarely showed one. It now
compares the replicas directly in each round: purging one of them below the horizon must not change the merge with any other.

## Expired values

| Representation of a cell without its value | Outcome |
|---|---|
| A cell tombstone, as in Cassandra | It outranks a later expiry with the same timestamp, which changes a result |
| An empty value | A coordinator with a slow clock returns the empty value as live |
| Expiry 1, with the true expiry in the TTL field | Never live, even on old nodes, but it loses a tie to an earlier expiry |
| A reserved TTL that is never live (chosen) | The rank stays, and the partition format is unchanged. The row marker gets it too, so cells still inherit their liveness |

Old nodes would treat such a cell as live under a slow clock, so nothing is dropped until all nodes are upgraded.
The index needs separate statistics of values: with only the purge buckets, a cleaned file would look like garbage for ten days.

## Skipping dead blocks

Below the horizon every replica has every expired cell, whatever the grace period, so each hides older data by itself and
a reply need not carry the cell. Within one replica, timestamps were the first idea for "hides nothing", but one old row
without a TTL, or one block that is half expired, then blocks all skipping. Positions are local: a dead range ends at the next
entry of any other run or memtable. The skipped range is not cached, because a backfill would become visible there.

## Measurements

These are single runs of a development build on a busy machine, with `purge_margin_s: 1`.

| Case | Result |
|---|---|
| A lookup behind 150,000 expired rows, median at a Python client | 64 ms while they are in the memtable; 0.50 ms once flushed. One small row takes 0.47 ms |
| `LIMIT 1` after the deletion of a 300 MB partition | 0.47 ms |
| `bid-lookup-steady`, 240 MB live per node, TTL 60 s, garbage reports no backlog | 490 MB of SSTable files after 120 s, and growing: compaction got 5% of the disk |
| The same, with a backlog that rises from 10% to 20% of garbage | 320 to 365 MB from the 80th to the 180th second. The commit log adds 32 MB |

Planted violations: the simulation catches a round without delivery (seed 4 of `replica_divergence`) and a value dropped by the
local clock (seed 6). The first was missed until a divergence could outlast both margins. In a few hundred seeds it missed the removal of a whole
expired cell and a skip by the local clock. The tests in `tests/simulation/purge` catch those two, and a skip over another run's rows.

## A plateau of disk use on a slow disk

`test_disk_use_levels_off_under_steady_ttl_load` failed once on `2cb554c`, while other processes saturated the disk. Disk
use stayed at 15 MB for 20 s, grew by 1 MB/s, and then stayed at 27 to 32 MB; the limit is 30.7 MB. Seven manual runs did not
reproduce it. The same load on simulated nodes does, once disk requests take up to 11 ms.

Tier merges had strict priority over purging. With a slow disk one was always due, and none included the base run. In 60 s they
wrote 67 MB and purging steps wrote nothing, although the garbage urgency was at its maximum. Runs then piled up, and the horizon aged too.

| Wrong guess | Evidence |
|---|---|
| A single stall of the purge rounds | With one node paused for 16 s, disk use rose to 47 MB, but returned to 13 MB within 7 s |
| `kResidualRetryDelay` | A step postponed at most 28 KB of its 650 KB, and the plateau ends within 10 s of the slow period |

These are the megabytes of SSTable files after 64 s of latencies up to 13 ms, in one simulated run each. A fast disk gives 10.

| Policy | MB | Remark |
|---|---:|---|
| Tier merges first | 54 | |
| Purge first while its urgency is the higher | 49 | Tier merges soon reach urgency 1, and a pass that they interrupt removes no run |
| Purge first if it writes less per removed run | 64 | Estimates of garbage are up to 5 s old |
| Always purge first | 27 | A mass deletion in a large table would make flushes wait |
| Purge first, below 32 runs | 54 | |
| Purge first, below 40 runs, if the pass writes at most as much as 48 flushes | 43 | |
| The same with 96 flushes (chosen) | 27 | A larger table keeps the earlier order |

Letting a step cross small read spans also helped at 10 ms (20 MB against 22) and not at 15 ms, so it was left out. From about
15 ms, compaction cannot keep up in any order, so a disk that slow would still fail the test.
