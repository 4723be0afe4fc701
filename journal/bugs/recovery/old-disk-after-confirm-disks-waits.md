# An old disk from after `confirm-disks` waits for the operator, and rebooted peers serve no reads (open)

**Found by** a sweep of simulation seeds: seed 12584 ended with `no convergence after 120 s`. It was not reproduced with real processes.

**Symptom.** Six nodes, with five replicas:

| Time | Event |
|---|---|
| 15.4 s | `confirm-disks` correctly ends the wait of node0 after a reboot. Its disk is copied during that boot, and a purge round follows. |
| 28.3 s | node0 returns to the copy, and detects that. Its peers refuse the replay of its old records, so it marks them for repair. |
| 33.7 s | All nodes lose power. The peers then pull the writes that node0 has dropped. |
| 52.9 s | One span of node0 waits for `accept-data-loss`: it has rows that no intact replica has. |
| 155 s | The span still waits, and four peers are still unverified. |

A node with a pending pull serves no reads of any table, so `QUORUM` reads fail. Writes succeed. The stale cell that the checker reported is not served, and four replicas have its later write.
No check found a wrong answer or a lost write, but the checks after convergence did not run.

**Cause.** `DiskVerifier::trust_disk` sets `may_have_backdated_writes`, because the operator may be wrong. Only the start after a completely verified boot clears it, so a copy from before that start has it.
With that flag, `RangeRebuilder::discard_if_safe` counts refused records as lost, and compares the span instead of discarding it. A disk from before a purge round usually holds purged rows, so the comparison can fail; the differing rows were not inspected.
That span is no source until its discard, so the peers' pulls cannot end either.

In a debugger, the run never calls `wait_for_delivery_since_rollback`. If `record_skipped_verification` returns at once, the seed passes. Release 0.4.0 has the same flag and condition.

**Why it is open.** No fix was built. The flag is what [keeps the writes](old-disk-discards-later-writes.md) of an old disk that was confirmed by mistake, so removing it would trade this wait for a loss.
A fix could record the log positions of the skipped verification, and count only later refused records as lost. That changes `recovery_state`, and may not suffice: this copy has records from after the confirmation.
A pull could also restrict only the spans that it still lacks, which would limit the outage to one span.

**Remedy.** By the code, `confirm-disks` ends the peers' wait, and an empty disk ends that of the old copy. Neither was run in this state. `accept-data-loss` can return deleted rows.

**Test.** `widecore_simulation --seeds 12584` fails, until a change of the schedule hides it. There is no expected-failure test. The simulation's exemption for this wait needs a disk fault, and was not widened.
