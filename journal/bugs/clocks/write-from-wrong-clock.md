# Writes dated by a wrong clock

Found by an independent model that tested power loss and clocks.

## How it showed

- A node that was an hour slow from its start acknowledged `QUORUM` writes that had already expired, and its deletions were purged at once.
- Inserts through a node that was an hour fast passed every purge fence. When they were replayed, or had waited at a paused node, deleted rows returned.
- A logged batch from a clock that was 120 s slow stayed partial for ten minutes.

## Cause

A write carries its coordinator's wall clock, and the only check was a fence that follows the slowest clock and has no upper bound.
The batch log keyed its records by the same clock, and replay passes skip records older than 65 s.

## Fix

`ClusterClock` reads the clocks of four peers and keeps their offsets from the local *monotonic* clock, so a local step shows in the next request.
A coordinator outside the margin of the majority refuses before it stores anything, and replicas check each new write against the same majority.
The commit log limits a stamp to the confirmed time plus the margin, which covers a step of all clocks. Batch records are keyed by the majority's time.

| Rejected | Reason |
|---|---|
| Each replica compares with its own clock | The coordinator is a replica. It would acknowledge at `ONE`, and replay a refused `QUORUM` write later. A node with a wrong clock would also refuse the correct writes of others |
| Refusing replays from the future | The stamp becomes current later, and then passes |
| Also accepting stamps near the confirmed time | After an outage of the whole cluster that time lags, exactly as a clock does that restarts from its last saved time |

## Cost

Four small calls per node every 30 s, and a few comparisons per write. While a majority steps by more than the margin, writes were refused until the next
comparison, about a second; now they [wait for it](step-of-all-clocks-refuses-writes.md). A tie at first made both sides refuse, so one wrong clock stopped the correct nodes during an upgrade, in which old peers did not count.
Their clocks are now [read too](fast-clock-ignores-old-peers.md), and the clocks that have left the last agreed time lose a tie. The confirmed time cannot break the tie, for the last reason above, so a node that starts in a tie still refuses.

A node that starts and reaches no peer [dates no write](isolated-start-with-slow-clock.md).

## Tests

`WrongClockTest.*` and `BatchLogTest.BatchOfACoordinatorWithAToleratedSkewIsCompletedSoon`. Four earlier tests wrote through one node with a clock error above
the margin, which is now refused. They use an error within the margin, or the same error on all nodes.
