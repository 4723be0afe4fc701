# The rebuild of an old disk discarded writes from after its return

**Found by** a review of the [discard conditions](discard-loses-writes-at-one.md), which listed it as a known issue.

**Symptom.** A node returned with a disk from before a purge round. While its rebuild waited, it was cut off, acknowledged writes at `ONE`, and dropped their backlog for both other replicas. The rebuild then discarded their only copies.

**Cause.** Such a disk was discarded without a check that its writes had been delivered. The usual check would nearly always fail: the purge fence refuses the replay of its last old records, which marks every peer like a dropped backlog.

**Fix.** A repair mark now has the end of the records that were lost, by the quota or by damage, as opposed to refused. `recovery_state` has the log positions after the last boot that witnesses verified completely, and the rounds that the disk was found to lack.
A round that no earlier boot had found came after that boot, so it has repaired the records before those positions. Its loss stores them, and the span is discarded once an intact replica has no backlog, and no lost record after them.
Otherwise it is treated like a damaged disk: it is compared, and waits for `accept-data-loss` if it has rows that no intact replica has. Whatever is unknown, after damage to either file, a new core count or an upgrade, counts as lost.

So that this is rare, `max_backlog_size` does not apply while the disk is unverified or has such a loss. The limit by free space still does. The writes are then replayed, and the rebuild ends without the operator.

After `accept-data-loss` has ended its verification, an old disk logs new writes with its old confirmed time, so the fence refuses those too. `recovery_state` records that, and such a disk is treated like a damaged one, for which a refused record counts as lost.

**Why a wait remains.** If the free space or damage takes the backlog for all replicas, the new writes are only in SSTables, beside rows whose tombstones are purged. A discard loses the former, and a merge revives the latter. Clients choose timestamps, so those separate nothing.

**Rejected.** Refusing writes during the wait: with the third replica down, `QUORUM` writes would fail. Discarding as soon as one intact replica is reached: the node can have accepted writes before. Only keeping the backlog: that covers neither a full disk nor damage.

**Failed attempts.** At first any loss kept the positions from advancing. In one of 200 simulated seeds, a copy from the middle of a rebuild then dropped its old backlog at its start, and waited for the operator.
Then only a loss from before a round did, with the same result in one of 500 seeds: the node returned to a copy from the boot that had rebuilt an earlier copy. That looked like a restart during the first rebuild. Only the later round distinguishes them, and only for its span.
With the present positions, but with the quota always in force, 20 of 12,000 seeds of `--only disk_rollback,isolation,flush,kill` still waited. Under a quota of 0, a starting node dropped its backlog before it had connected to any peer. With the backlog kept, none of them waits.

**Cost.** An unverified or old disk can hold a backlog of up to its core's share of the free space. One that loses its backlog for all replicas, and has rows that they lack, waits, also if it acknowledged no write.
The operator must then choose: `accept-data-loss` keeps the new writes and the purged rows, and emptying the disk loses both. `catch_up_cursors` has version 3, and `recovery_state` version 4. Peers ignore the new member of a loss.

**Simulator.** Three of 5,000 seeds with rollbacks, corruption and full disks reach that wait. If a check times out, the node with the injected loss has also had a disk fault, and its status gives exactly that reason, the simulator now empties its disk and repeats the check. No check of data has changed.

**Tests.** `OldDiskBacklogTest.*`, `OldDiskWithoutCursorsTest.*`, `RepeatedRollbackTest.*`.

**Open.** An independent model that tested witnesses showed two needless waits, after which `accept-data-loss` returned 100 of 100 deleted rows. A change of `cores` marks a flushed backlog as dropped (`OldDiskBacklogTest.KnownIssue*`).
A cursor file of 0.2.0 does not say which records were dropped, so writes from before the copy count as later ones.
