# A join before the upgrade confirmed a clock step

**Found by** an independent model that tested the fix for [isolated new nodes](bug-isolated-new-node-confirms-step.md).

**Symptom.** All clocks of a cluster of 0.2.0 stepped forward by two days, and a node joined. After the upgrade all nodes purged by the fast time: unexpired values were lost, and after the correction the purge fence refused writes.

**Cause.** An earlier release reports its confirmed time only in the purge probe, which it refuses during a topology change. The new node concluded that no peer had one, and trusted its wall clock.

**Fix.** Only upgraded peers count as having answered without a confirmed time. The new node takes the time from the others after the change.

**Cost.** Until then it asks its peers every second, and saves no `clock_state`.

**Open.** A node that joins or restarts with an earlier release trusts its wall clock, and upgraded nodes adopt the highest time of their peers. No fix was tried.
The lowest time of the old peers is not enough, since the node that has trusted the step may be upgraded last. 0.2.0 loses the same values after a rolling restart.

**Tests.** `test_new_node_confirms_no_step_while_old_peers_refuse_probes`. Expected failure: `test_upgrade_spreads_no_step_that_an_old_node_trusted_at_its_join`.
