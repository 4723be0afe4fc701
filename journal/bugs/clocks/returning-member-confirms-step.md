# A member that was down during an upgrade confirmed a clock step

**Found by** an independent model that tested clock steps.

**Symptom.** A cluster without a purge fence was upgraded with correct clocks while one member was down. All clocks then stepped forward by two days, and that member started with the new release. None of 100 rows with a TTL of one day remained, and after the correction the purge fence refused writes.

**Cause.** A regression of [waiting for all peers](upgrade-from-first-release-confirms-clock-step.md). The upgraded nodes saved and offered no confirmed time throughout the outage. The returning member found that no peer had one, and trusted its wall clock.

**Fix.** A node without any confirmed time takes the lowest one that its peers report in two consecutive comparisons, even if some do not answer, and saves it at once. A node with a purge fence or a `clock_state` still waits for all.

**Rejected.** Undoing the earlier fix: one old node that had trusted a step would spread it again.

**Cost.** By the code, such a node confirms a step that all peers which it reaches have trusted before its upgrade or join, although an unreachable one has not. So did every build before the earlier fix. No test covers the unreachable peer.

**Test.** `test_member_that_was_down_during_the_upgrade_confirms_no_step`.
