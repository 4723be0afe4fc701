# An old disk lost the rows of a pull, and its witnesses trusted it

**Found by** an independent model that tested replication and restarts.

**Symptom.** A node was down until its backlog was dropped. It rebooted, pulled the dropped writes, crashed as its peers' repairs ended, and rebooted from an image
that was 0.2 s old. With all nodes up and no problem in `status`, 42 of 120 `QUORUM` reads missed a write, and 24 returned a deleted row.

**Cause.** Pulled rows are in no witness's log. A witness forgot the drop at its first observation, which precedes the pull, and ended the mark after a repair that found
no difference. After the rollback it had nothing to replay and no mark.

**Fix.** A repair that ends a mark leaves an [unconfirmed copy](../../design/unconfirmed-copies.md), until a later observation is saved. It replaces the separate
record of drops. A repair that runs across the peer's restart no longer ends the mark either, since it has compared a part of the data with the earlier process.

**Cost.** A restart of either node within a few seconds of such a repair repeats it.

**Tests.** `UnwitnessedCopyTest.PullsDroppedWritesAgain*` and `RepairsACopiedRangeAgain`. The simulation's `disk_rollback` now also rolls back just after a pull, and
without the fix 1 of 100 seeds of that kind fails. The first version of the tests passed without the fix: a node that has never sent its peer a write observes it as soon
as it marks it.
