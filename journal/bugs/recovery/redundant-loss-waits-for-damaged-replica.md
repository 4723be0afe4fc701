# A replica with a corrupt block and a damaged one wait for each other (open)

**Found by** the simulation, after a reviewer had noticed that it ran `accept-data-loss` for any wait of a damaged quorum, on any node, and after a
corrupt log for the rest of the seed. Limited to a quorum of non-redundant losses, 5 of 150 seeds of `concurrent_disk_losses` no longer recovered.

**Symptom.** After a purge round, one replica has a corrupt block whose rows all others have. Another has a damaged log or state file. Neither serves the
tokens of that block until `accept-data-loss` runs on the second, although the third has every acknowledged write. Nothing is lost, and `status` names the command.

**Cause.** The first replica's loss is redundant, so it passes `require_intact_quorums()`, but it pulls from all other replicas. The second refuses pulls
until it has discarded its damaged rows, which may lack purged tombstones. Since the [fix for lost quorums](lost-quorum-is-rebuilt-silently.md), it discards
only beside enough intact replicas, and any loss of a peer counts against that, even a redundant one.

**Candidate fix, not tried.** Rebuild a redundant loss from the intact sources alone when another source is damaged. The repair marks for omitted
replicas cover the rest, at the cost of a repair with that source.

**The simulation** now runs the command only on a node that the fault has damaged, while a quorum of such nodes has overlapping losses for 3 s, and its
own is not redundant. After the fault, only nodes with a corrupt log count. A redundant loss counts only beside a damaged one, for this bug;
remove that exception from `is_in_damaged_quorum()` with the fix. The command still applies to all spans of its node.

**Tests.** `PurgedDamageTest.KnownIssueRedundantLossWaitsForADamagedReplica` is an expected failure, and also checks the remedy.
`RedundantLossIsRebuiltFromIntactReplicas` is its control.
