# An upgrade confirms a forward clock step (narrowed)

**Found by** an independent model that tested upgrades.

**Symptom.** All clocks of a 0.1.0 cluster stepped forward by two days. After a rolling upgrade, a compaction and the correction of the clocks, none of 100 rows with a TTL of one day remained, and the purge fence refused writes. An upgrade to 0.2.0 loses them too.
A cluster of 0.2.0 lost them if one node had [joined](join-of-earlier-release-confirms-step.md) or restarted after the step.

**Cause.** The purge probe of 0.1.0 reports its wall clock, and 0.2.0 trusts any clock at its start. An upgraded node adopted the highest of those times at every comparison.

**Fix.** It adopts only the lowest time of all peers, from a comparison that all have answered, and only once in each process. The highest time of the upgraded peers counts as before.
The runs with one join or restart now keep all 100 rows. Nor does a running upgraded node adopt a later step from 0.1.0.

**Cost.** If a member is down or has a slow clock during the upgrade, upgraded nodes continue from the purge fence. Purging then lags by the age of the last round until `confirm-clock`.

**Open.** The step is still confirmed if all peers of a node trust it when that node starts, as all nodes of 0.1.0 do. By the code, so is one that an earlier release has put into a purge fence, for which all replicas of one range must trust it.

**Failed attempt.** A build ignored the times of earlier releases, and advanced from the purge fence by the monotonic clock.

- It delays purging after upgrades with correct clocks, until `confirm-clock`. With a margin of 2 s and 8 s of downtime for each node, the horizon stayed 45 s old instead of 5 s after 0.1.0, and 20 s instead of 8 s after 0.2.0 (one run each). After 0.1.0 the lag is the age of the last repair, so by default hours.
- The fence is no evidence. The step makes the automatic repairs of 0.1.0 due, and after 70 s they had moved every horizon to the fast time without any upgrade.

From then on, the stored state and every message of 0.1.0 are those of a cluster that has really run for two days. No later release can distinguish the two.

**Tests.** `test_upgrade_spreads_no_step_that_an_old_node_trusted_at_its_join` and `test_upgraded_node_confirms_no_step_that_all_old_peers_trust_later`.
Expected failures: `test_upgrade_confirms_no_step_that_all_old_peers_trust`, and for the cost `test_upgrade_long_after_a_repair_delays_no_purging[member_down]`.
