# A member that was down during a simultaneous upgrade confirms a step (open)

**Found by** an independent model that tested clock steps.

**Symptom.** Two nodes without a purge fence were upgraded together while the third was down. All clocks stepped by two days, the third returned, and a repair purged all unexpired rows.

**Cause.** No reachable peer has a confirmed time to [adopt](returning-member-confirms-step.md), so the returning member trusts its wall clock. No fix has been tried.

**Test.** `test_member_that_was_down_during_a_simultaneous_upgrade_confirms_no_step`. To be deterministic, it also restarts the upgraded nodes across the step.
