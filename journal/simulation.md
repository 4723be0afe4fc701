# Whole-cluster simulation

Problem: the promises must hold under any order of faults, and real fault tests explore a few
hundred orders an hour. Virtual machines also keep unsynced direct writes through a power cut, so
they cannot show that a sync is missing.

## The checker

Options: a linearizability search, or lower bounds for each cell. Last-write-wins with unique client
timestamps already fixes the order of writes, so no search is needed. With a key space of 12 rows,
every deletion expands to cell tombstones, and `LIMIT`, `GROUP BY` and paging reduce to "these cells
were passed over, so they were absent". One rule then covers stale reads, short reads and
resurrection. The search was not built.

Durability is checked on copies of the disks, taken at an acknowledgement, so the run continues.

## Cost

A seed takes 0.12 to 0.4 s of CPU time at `-O1` with library assertions, for about 400 requests and
15 faults; the goal was 0.1 s. The profile is flat: `memmove` is 9%, and page faults after `fork`
about a quarter. Freeing a crashed node's objects would need orderly destruction in the product, so
each seed has a process instead. 100,000 seeds take about 10 core-hours.

## What the planted bugs showed about the test

- Random latency alone rarely leaves two replicas each lacking a write that the other has: missing
  short-read protection in `GROUP BY` survived 300 seeds. `rotating_partition` and seeds with mostly
  grouped reads were added for it, and it then failed at seed 807.
- A skipped fence needs a write that outlives a whole disk rebuild, and catch-up hides the damage
  within a second. The wipe fault therefore stalls the other disks first, and the disks are sampled
  at every acknowledgement that spans a loss. It fails at seed 62.
- A planted bug's first failing seed once turned out to fail without the bug too. The script now
  runs that seed on the unchanged source.

## Bugs found in the product

Wrong guess: that a few hundred passing seeds meant much. Every bug after the first two needed
thousands.

| Failed seeds | Bug |
|---|---|
| 6 in 300 | A forwarded request that arrived before the node had metadata crashed it. |
| 1 in 40 | A read repair larger than a log segment failed the read. |
| 3 in 4,000 | Replay to a peer that was not yet in the local metadata crashed the node. |
| 1 in 22,000 | A witness dropped its backlog for the quota. A peer that was then rolled back by under a second relied on its replay, and served a stale quorum read. |
| 1 in 22,000 | The founder of a cluster had never heard a witness, and so never recovered from corruption. |
| 3 in 100,000 | A log batch whose sync had failed was replayed, trusted, and lost at a later power cut. |
| 3 in 100,000 | A replica that had passed a write on by replay and was then rolled back did not get it back. |
| 1 in 100,000 | A rollback to a copy taken during a rebuild skipped the purge check, and resurrected a row. |
| 1 in 100,000 | Repaired rows that arrived before the node had metadata crashed it. |
| 1 in 100,000 | The fix for the lost replayed write sent such records on again at every restart, so their number grew with each one, and a node was not verified within 60 s. |
| 1 in 100,000 | A former replica replayed writes from before a purge fence to an empty disk, and resurrected a row. |

## A bug in the test

Three of 22,000 seeds reported stale reads after a rollback. The fault injector meant to restart the
node into a healthy cluster, but a witness that was still draining stopped afterwards, and the wait
for it timed out silently. That is the case that the guarantees exclude. The injector now restarts
such nodes, and fails the seed if the wait, or the node's verification, times out.
