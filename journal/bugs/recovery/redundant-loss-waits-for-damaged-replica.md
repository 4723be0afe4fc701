# A replica with a corrupt block and a damaged one waited for each other

**Found by** the simulation, after a reviewer had noticed that it ran `accept-data-loss` for any wait of a damaged quorum, on any node, and after a
corrupt log for the rest of the seed. Limited to a quorum of non-redundant losses, 5 of 150 seeds of `concurrent_disk_losses` no longer recovered.

**Symptom.** After a purge round, one replica has a corrupt block whose rows all others have. Another has a damaged log or state file. Neither serves the
tokens of that block until `accept-data-loss` runs on the second, although the third has every acknowledged write. Nothing is lost, and `status` names the command.

**Cause.** The first replica's loss is redundant, so it passes `require_intact_quorums()`, but it pulls from all other replicas. The second refuses pulls
until it has discarded its damaged rows, which may lack purged tombstones. Since the [fix for lost quorums](lost-quorum-is-rebuilt-silently.md), it discards
only beside enough intact replicas, and any loss of a peer counts against that, even a redundant one.

**Fix.** A redundant loss is rebuilt without the replicas that report damage which is not redundant, if an intact one remains. The pull then requires that source to be complete.

**Cost.** A repair with the omitted replica.

**The simulation** runs the command only on a node that the fault has damaged, while a quorum of such nodes has overlapping losses for 3 s that are not redundant. Its exception
for this bug is removed, and 150 seeds of `concurrent_disk_losses` recover.

**Tests.** `PurgedDamageTest.RedundantLossDoesNotWaitForADamagedReplica`, which was an expected failure. `RedundantLossIsRebuiltFromIntactReplicas` is its control.
