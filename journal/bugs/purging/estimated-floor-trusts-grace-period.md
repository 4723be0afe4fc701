# An estimated floor trusted a grace period that 0.2.0 had raised

**Found by** an independent model that audited the documented limits.

**Symptom.** Release 0.2.0 purges a deletion with a low `gc_grace_seconds`, which is then raised. After upgrades to 0.3.0 and onwards within that period, the estimated floor is below the deletion, so an older write revives the row.

**Cause.** The estimate used the present grace period whenever the cluster came from 0.3.0, which records raises. But it has no record of those from before it.

**Fix.** A table whose first write time is unknown is from before 0.3.0, and its estimate ignores the grace period. The documents already described that. Clusters on 0.4.0 have committed their estimates, and keep them.

**Cost.** Such a table refuses timestamps from before the upgrade, unless its estimated floor is disabled.

**Not preventable.** A release before 0.4.0 may have purged a deletion that was dated up to three days ahead, in a table with a shorter grace period. No file has its timestamp. A floor that covers it would be in the future,
and would refuse every write with the present time for up to three days after the upgrade. The case ends by itself three days after it.

**Test.** `InheritedFloorTest.EstimateIgnoresTheGracePeriodOfATableWithoutAHistory`.
