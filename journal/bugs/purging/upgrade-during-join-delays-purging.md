# An upgrade during a topology change delays purging (open)

**Found by** an independent model that tested clock steps.

**Symptom.** Two nodes were upgraded while another one joined. With correct clocks, purging then lagged until `confirm-clock`: by 38 s after 0.1.0, about the age of the last repair, and by 6 s after 0.2.0. That costs only disk space.

**Cause.** Earlier releases refuse the purge probe during a topology change, so both nodes continued from the purge fence. Afterwards the [lowest time of all peers](../clocks/upgrade-from-first-release-confirms-clock-step.md) was, for each, the other's lagging one.

**Open.** No fix was tried. Disregarding the upgraded peers' lower times would confirm a step that only the remaining old nodes trust.

**Test.** The expected failure `test_upgrade_long_after_a_repair_delays_no_purging[join]`, in which a blocked link stalls the join. It showed the lag in 16 of 16 runs on two cores, and none in one run in which the join ended first.
