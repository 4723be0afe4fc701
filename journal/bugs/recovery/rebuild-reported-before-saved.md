# A rebuild is reported as complete before that is saved

**Found by** the simulation: seed 543 at dd7e4292, with `--only disk_rollback,disk_wipe,disk_clone,power_loss,cluster_power_loss,kill,address_change`. It was the only failure among seeds 1 to 600.

**Symptom.** A node logged "recovery is complete". Within 2 ms, the injector restored another replica's old disk, and the first node fell silent. After its restart it had 488 lost spans again.
Each of the two then waited for the other, and named `accept-data-loss`.

**Cause.** `RangeRebuilder` removed the rebuilt losses, which ends the status "recovering", before it saved the recovery state. A crash between those steps repeated the rebuild, which needs two intact sources.

**Fix.** A save omits the losses that are marked as rebuilt, and the last loss is removed only after the save at the end of the round. The status, the metric, the read gate and the answers to fences all derive from that list, so they change together.
A separate count in the status was rejected, because they would then disagree. The cost is one file save before the last span is served.

**Limits.** If the save fails, the node serves and reports the end as before, because a faulty disk must not keep it out of reads. A witness's answer that arrives during the save also removes the last loss, because `DiskChecker` must not count it as a pending copy.

**Test.** `FailedDiskTest.ReportedEndOfARebuildSurvivesAPowerLoss` found 46 lost spans after the restart without the fix. `RebuildEndsIfTheStateCannotBeSaved` passes with and without it.
The seed passes at dd7e4292 with the fix applied, but the fix also changes its schedule.
