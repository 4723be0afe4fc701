# An upgrade from 0.1.0 confirms a forward clock step (open)

**Found by** an independent model that tested upgrades.

**Symptom.** All clocks of a 0.1.0 cluster stepped forward by two days. After a rolling upgrade, a compaction and the correction of the clocks, none of 100 rows with a TTL of one day remained, and the purge fence refused writes. An upgrade to 0.2.0 loses them too.

**Cause**, from reading. The purge probe of 0.1.0 reports its wall clock, which an upgraded node takes as the confirmed time.

No fix has been tried. The changelog's upgrade steps ask for correct clocks. `test_upgrade_spreads_no_step_that_an_old_node_trusted_at_its_join` shows the same loss through a node of 0.2.0.
