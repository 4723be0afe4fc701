# Recovery discarded the last copies of writes at ONE

**Found by** an independent model that tested the core.

**Symptom.** A cut-off node acknowledged and flushed 2,000 `LOCAL_ONE` writes, and restarted with a truncated log segment, or with a dropped backlog and a damaged `recovery_state`.
It discarded its intact SSTables and became ready. 1,903 or all of the rows were lost.

**Cause.** A discard needed only an intact replica in every quorum, which says nothing about writes below a quorum.

**Fix.** That condition now also needs an intact replica to which catch-up has delivered all of the core's writes. Otherwise the node compares the span first, and waits for `accept-data-loss`,
which keeps the rows, only if no intact replica has them. A disk from before a purge round is exempt: that round repaired the others from a later state of it, and it usually holds purged rows.

**Failed attempt.** The exemption was first kept in memory. In one of 100 simulated seeds the node learned the purge state, restarted, and then waited for the operator because of its purged rows. It is now a field of the
loss, appended to `recovery_state` without a new version.

**Rejected.** Keeping the rows without the operator if their timestamps are after the last round. Clients choose timestamps, so a purged row can look new.

**What remains.** A disk from before a purge round accepts writes while its rebuild waits. If it loses their backlog for all replicas too, the discard takes them: they look like the purged rows beside them,
and waiting for the operator would stop the ordinary recovery of such disks, whose replays the fence refuses.

**Failed attempt at that.** Each repair mark stored the end of the records that were lost rather than refused, and `recovery_state` the log positions after the last verified boot without such a rebuild. A later loss for all replicas made the disk wait for the operator.
That kept the writes. But in one of 500 simulated seeds with rollbacks, which had a backlog quota of 0, the recovery of an old disk then waited for the operator too, so the change was withdrawn. The copy was from the boot that had rebuilt an earlier copy, so its old records counted as later ones.

**Second failed attempt.** The positions advanced after every verified boot, and `recovery_state` kept the rounds that the disk had been found to lack. Only the loss for a new round took the positions. That solved the case above, but one of 1,500 seeds still waited.
Its copy was from a boot that had stored writes and was killed before its verification. At its return it dropped their backlog for all replicas, again under a quota of 0.
An old disk that returns, acknowledges writes unverified, and restarts has the same state. So this approach needs the operator there, which the simulator counts as a failed recovery.

**Cost.** After log damage that includes undelivered records, or a backlog that was dropped for all replicas, the rebuild first reads and compares the span. A node that has also lost a purged tombstone then waits for the operator.
During that wait, a peer that restarts cannot copy the dropped writes, and waits too.

**Tests.** `DroppedBacklogRecoveryTest.*`, `OldDiskWithoutCursorsTest.*`.
