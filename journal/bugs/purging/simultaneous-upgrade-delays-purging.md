# An upgrade of all nodes of 0.1.0 at once delays purging

**Found by** an independent model that tested upgrades.

**Symptom.** All nodes stopped 70 s after a repair, and started with the new release. The purge horizon was 81 s old instead of 9 s. A rolling upgrade has no such lag.

**Cause.** Without `clock_state`, a node takes its confirmed time from the purge fence, which 0.1.0 raises only in a repair. No running peer supplies a later one.

**Open.** No fix was tried. Trusting the wall clock instead would confirm a forward step across the restart: 0.1.0 saves no time at its shutdown, so the two leave the same files. By the code, `confirm-clock` ends the lag.

**Test.** Expected failure: `test_upgrade_long_after_a_repair_delays_no_purging[simultaneous]`. Its rolling case passes.
