# A full directory of 0.1.0 did not start

**Found by** a model that tested full disks.

**Symptom.** Each start failed with "recovery_state.tmp: No space left on device".

**Cause.** A start must save its boot, and that version has no reserves for its state files.

**Fix.** With under 1 MiB free, recovery truncates the unused end of the log. No spare segment is created until there is space besides that, and the last
segment is never removed, because an empty log counts as lost.

The test's second start found another cause. A copied manifest had holes, so its rewrite failed after changing the sequence number, and unequal copies
need a successful rewrite. Equal copies are now written unchanged.

**Cost.** None: such a node refuses writes anyway. The start still fails if the logs of all cores have no unused space, or if another process takes it first.

**Tests.** `test_full_directory_of_the_first_release_starts`, `CommitLogTest.StartOnAFullDiskReleasesSpaceAndKeepsAllRecords`.
