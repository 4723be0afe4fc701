# A join before the upgrade confirmed a clock step

**Found by** an independent model that tested the fix for [isolated new nodes](isolated-new-node-confirms-step.md).

**Symptom.** All clocks of a cluster of 0.2.0 stepped forward by two days, and a node joined. After the upgrade all nodes purged by the fast time: unexpired values were lost, and after the correction the purge fence refused writes.

**Cause.** An earlier release reports its confirmed time only in the purge probe, which it refuses during a topology change. The new node concluded that no peer had one, and trusted its wall clock.

**Fix.** Only upgraded peers count as having answered without a confirmed time. The new node takes the time from the others after the change.

**Cost.** Until then it asks its peers every second, and saves no `clock_state`.

A node that joins or restarts with an earlier release trusts its wall clock. That is a [separate bug](upgrade-from-first-release-confirms-clock-step.md).

**Test.** `test_new_node_confirms_no_step_while_old_peers_refuse_probes`.
