# A rebuild is reported as complete before that is saved

**Found by** the simulation: seed 543 at dd7e4292, with `--only disk_rollback,disk_wipe,disk_clone,power_loss,cluster_power_loss,kill,address_change`. It was the only failure among seeds 1 to 600. It is open.

**Symptom.** A node logged "recovery is complete". Within 2 ms, the injector restored another replica's old disk, and the first node fell silent. After its restart it had 488 lost spans again.
Each of the two then waited for the other, and named `accept-data-loss`.

**Cause**, from the log and the code. `RangeRebuilder` removes the rebuilt losses, which ends the status "recovering", before it saves the recovery state. A crash between those steps repeats the rebuild, which needs two intact sources.

**Fix.** None was tried. The status could count the spans as lost until the state is saved.

**Test.** None but that seed, whose schedule changes with the code.
