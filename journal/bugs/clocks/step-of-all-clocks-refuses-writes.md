# A step of all clocks refused writes for a second

**Found by** one CI failure of `test_disk_use_levels_off_under_steady_ttl_load`, which has `purge_margin_s=1`.

**Symptom.** A node refused a write because its clock was "not within purge_margin_s=1 of a majority", although all nodes shared one clock.

**Cause.** A node keeps its peers' times as offsets from its monotonic clock. After a step of all wall clocks, each node therefore disagreed with its readings until its next comparison, up to a second later.
Correct clocks step like that when a suspended virtual machine resumes. On a development machine, the boot time by the uptime was 103 s later than the files of that boot. No step was recorded for the CI run itself.

A late reading is not the cause: one that takes over 500 ms is discarded, and the comparison allows for that error.

| Fault, 15 times under the test's load at a higher rate (one run each) | Before | After |
|---|---|---|
| All clocks step by 100 s (libfaketime) | Of 26,250 writes, 5,690 got that error, and replicas refused 1,125 | None of 29,000 failed |
| One to three nodes are stopped for 0.45 to 1.7 s | None got that error | None got that error |

Replicas refused 102 and 415 writes that those stops had delayed by over the margin. That is promised, so a stall of over a second during a write can still fail a test with this margin.

**Fix.** A write that the clock check refuses starts the comparison of a new step, and waits for it. The query makes each stepped peer compare too. The coordinator repeats it until those peers
have the new time, since they would refuse the write as replicas. The write keeps the time of its arrival, and the offset that gave that time must agree with the new majority, so the check is as strict as before.

**Rejected.** Waiting before the write is dated: later requests of the connection could get earlier timestamps. Letting a replica trust its own stepped clock: it would accept a write that is delayed by a backward step.

**Cost.** Writes right after a step wait for a few round trips, or up to a second if a peer does not answer. So do those of a wrong clock before their refusal. Clocks that step at different times are still refused while they are a minority, and for up to a second more.

**Tests.** `WrongClockTest.StepOfAllClocksFailsNoWrite` and `WritesWaitUntilTheReplicasHaveComparedTheirSteppedClocks`.
