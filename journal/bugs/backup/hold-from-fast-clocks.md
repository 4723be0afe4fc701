# Fast clocks extended the purge hold of a restore

**Found by** a review of the [hold](restore-deletes-expiring-values.md).

**Symptom.** After a restore with most clocks three days ahead, its tables were not purged for four days instead of one, and no command changed that.

**Cause.** The median clock dates a hold, and hold times could only grow.

**Fix.** `reset-purge-fence` also lowers future holds to the present. The restore was before the reset, so its hold still lasts long enough. `status` reports a future hold and names the command.

**Rejected.** Lowering it automatically. "Fast, then right" and "right, then slow" are the same run for every node, and in the second the hold would end early.
Ending a hold after a day of running time avoids that, but was not built: the same clocks date the restored tombstones, which would stay as long anyway, and each restart would give the replicas different ends.

**Tests.** `RestoreHoldTest.ResetLowersAHoldFromFastClocks`, `WrongClockTest.StatusReportsAHoldFromFastClocks`.
