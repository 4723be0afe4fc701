# A node that died during a join was not suspended

**Found by** a model that tested a cluster of 40 nodes.

**Symptom.** A node died while six joined. A neighbor that rebooted 40 s later waited for it, and 11% of the keys failed at `QUORUM`.

**Cause.** `SuspensionManager` did nothing during a transition, and the metadata log refused to suspend a node that gives up a range.

**Fix.** From feature level 6 the manager also runs during a transition, and the log accepts its commands without `check_ranges_can_move`. They are the ones with a `topology_epoch`. No earlier version proposed one during a transition, so existing logs keep their meaning. A joining node is still not suspended.

**Why no write is missed.** `AdvanceTransition` makes the same check, so no stage ends while a node that it needs is suspended. A gaining node omits a suspended source only under that check too. Each suspension and resumption repeats the stage. A join that begins beside a suspended node already reached this state.

**Test.** `test_node_that_dies_during_a_join_is_suspended`, `StalledJoinSuspensionTest.*`.

**Simulation.** The usual seeds rarely keep one of five nodes down for 10 s. So 2,000 seeds ran on a temporary build with five to seven nodes, up to 20 s between rounds, and counters on the new paths. Their faults were rollbacks, wipes, drains, partitions, moves, upgrades and topology changes. They had 1,290 suspensions, of which 274 blocked a transition and 153 were of drained nodes, and 230 removals of suspended voters. No answer was wrong. One seed ended with two rebuilds that waited for each other, as in [a redundant loss beside a damaged replica](../recovery/redundant-loss-waits-for-damaged-replica.md). It passes with that fix.
