# An upgraded node with a fast clock ignored the clocks of its old peers

**Found by** an independent model that tested the core, on real processes.

**Symptom.** The first upgraded node of a 0.2.0 cluster coordinated writes although its clock was far ahead of both peers'.

**Cause.** An old peer's clock was read from the probe of a purge round, which reports the confirmed time. That lags for a day after a slow clock is corrected, so a reading behind
all upgraded nodes was disregarded. For a single fast node, that was every reading.

**Fix.** The wall clock of an old peer is read from its health query, which 0.1.0 and 0.2.0 both answer. No reading is disregarded. The probe supplies only the confirmed time.

**Rejected.** Also ignoring the confirmed time of old peers, which trust any clock at their start. Each restart of the first upgraded node would then delay purging, and the
old nodes would still purge their other ranges by a fast time.

**Cost.** One more call to each old peer every 30 s.

**Tests.** `test_old_peers_outvote_the_fast_clock_of_an_upgraded_node`; `test_corrected_clocks_of_old_peers_stop_no_write` covers the opposite case.

**A defect of the first fix.** Its three calls to an old peer shared one deadline of 500 ms. A node whose old peers were all over 167 ms away therefore never compared
its clock, and refused all writes. An independent model that tested upgrades found this. Each call now has its own deadline. The test is `test_upgraded_node_reads_the_clocks_of_distant_old_peers`.
