# Keeping a replica group's tokens in its range

## Problem

The members of a replica group have the tokens t, t+1 and t+2, so that drivers place the range before t on these three nodes.
The server used the drivers' rule for t+1 and t+2 too, which takes one or two replicas from the next group of the ring. These
ranges practically never hold a key, but every safety rule counted their replicas.

A fault campaign on 0.3.0 showed the result. Two dead nodes without a common row could be neither removed nor replaced. One dead
node kept an empty disk elsewhere unready, and by calculation made `check-safe-to-stop` refuse about 25 of 40 nodes.

The table counts the pairs of nodes that are replicas of each other, on real processes in three racks with three replicas. The old
count is computed from the nodes' tokens, and the new one is half the sum of the `peer_count` that each node reports.

| Nodes | Pairs in different racks | Before | After |
|---|---:|---:|---:|
| 9 | 27 | 27 | 18 |
| 40 | 533 | 509 | 150 |
| 42 | 588 | 566 | 84 |

The new counts equal those of the pairs that share data. At 40 nodes some groups have vacancies, which other nodes fill.

## Options

Only the last option was built.

| Option | Assessment |
|---|---|
| Ignore one-token ranges in each safety rule | Murmur3 can be inverted, so such keys can exist, and their acknowledged writes could be lost. Six rules would each need the exception. |
| Refuse keys with these tokens | A join adds tokens, which could make a stored key invalid. |
| Give a one-token range the replicas of the range before it | The placement of t+2 then depends on whether a node has that token. Removing that node moves t+2 to the next group, so the removal again needs nodes that share no data with it. |
| End the range at t+2, even if that token is vacant, with the replicas of t (chosen) | The three tokens always have the same replicas. The ring has no one-token ranges, so no rule needs an exception. |

The low bits of a token already identify its group and offset, so the rule needs no other state. With complete groups the ring has
a third as many ranges, and so a third as many repair and purge rounds. A lookup executes the same code as before. Drivers and
`system.size_estimates` still see the nodes' tokens. The C++ client also keeps the drivers' rule, because it connects to other
databases too; a node forwards the request.

## Existing clusters

`Topology::token_grouping` goes from `ungrouped` through `regrouping` to `grouped` in an ordinary transition. A transition needs both
placements on one ring, so the `regrouping` ring has the range ends of both. Joins, removals, replacements and changes of the
replication factor can share it.

Nearly every node gives up a token, and such a node cannot be suspended. The leader therefore starts the transition only while all
nodes are up; a stalled transition would stop purging. Snapshots list their own ranges and replicas, so restores needed no change.

## Results

Two nodes that share only such tokens were chosen, under checked `QUORUM` load. Each case ran once at 9 and once at 40 nodes,
without a wrong answer or an unreadable key.

| Case | 0.3.0 | Now |
|---|---|---|
| Both are dead | `remove-node` is refused | Both are removed, in 0.6 s and 3.2 s |
| One is dead, and the other gets an empty disk | It stays unready | It is ready after 1.5 s and 1.2 s |
| One is dead, and the other is to be stopped | Refused | Allowed |

## Costs and wrong guesses

- The move was expected to be free, since it copies almost nothing. But a node that gains any range repairs all that it shares with
  that range's replicas, and reads between them are not tracked until then. The upgrade therefore costs one background comparison
  of all data. Its duration with much data was not measured. Repair marks for single spans would avoid it.
- A cluster that is upgraded beside a dead node keeps the old placement until that node is back, replaced or removed. Meanwhile
  repair no longer joins a one-token range to the preceding one, which costs round trips in small clusters.
- Three tests with five nodes and two replicas assumed that two particular nodes share data. They shared only one-token ranges, so
  the tests had checked the waits on empty ranges. They now use a ring without groups.
