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

The exemption at first also [discarded writes from after the return of such a disk](old-disk-discards-later-writes.md).

**Cost.** After log damage that includes undelivered records, or a backlog that was dropped for all replicas, the rebuild first reads and compares the span. A node that has also lost a purged tombstone then waits for the operator.
During that wait, a peer that restarts cannot copy the dropped writes, and waits too.

**Tests.** `DroppedBacklogRecoveryTest.*`, `OldDiskWithoutCursorsTest.*`.
