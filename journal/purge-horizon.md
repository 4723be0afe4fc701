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
  in `tests/unit/purge` cover the fences.
