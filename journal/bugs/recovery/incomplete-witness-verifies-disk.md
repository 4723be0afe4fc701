# Witnesses without the evidence verified a rolled-back disk

**Found by** reviews of the [continuous witness rule](absent-witness-verifies-disk.md), and reproduced by the tests below.

**Symptom.** A node served from a disk that lacked writes which it had acknowledged, so `QUORUM` reads could miss them.

| Cause | Fix | Test |
|---|---|---|
| A witness of an earlier release omits its boot from the fence response, and counted as continuous even after a restart | The node asks for its position with an observation, and compares the boot | `test_old_witness_that_has_restarted_verifies_no_disk` |
| A witness that had dropped its backlog still counted if it died before the node had copied those writes | It no longer counts as heard, and the ranges that relied on it are restricted again | `WitnessTest.WitnessThatDiesBeforeItsDroppedWritesAreCopiedVerifiesNoDisk` |
| Such a witness with a full disk cannot store its own replay, so it refused the copy, and counted without it | A range serves pulls once its witnesses have checked the disk, before their replay. A witness that refuses the copy does not count | `FailedDiskTest.WritesThatAFullNodeDroppedAreCopiedAfterARestartOfTheCluster` |
| A disk without a replicated table had no range to wait for, so tables that it learned of later counted as verified | Later table ids stay restricted until the node has heard a continuous witness or all members, or has caught up with the metadata log | `NewWitnessTest.DiskFromBeforeTheFirstTableLeavesLaterTablesUnverified` |

The earlier pulls are safe because a source need not be complete. It must only hold no purged row, and the check compares the purge states. Reads still wait for the replay.

**A defect of that fix**, found by the simulation before its release. After all three nodes restarted, two waited for a full one that had dropped writes and could not even use the
reserve of its state file. It refused every observation because it could not save that its boot was witnessed, so its disk stayed unchecked and served no pull. It now answers without
that save unless it has a total loss. If it restarts before any save succeeds, it drops that boot and records a needless total loss; while it cannot save that loss, the wait remains
(`FailedDiskTest.KnownIssueNodeThatCannotSaveItsLossStopsARestartOfTheCluster`): an answer would make the witness forget its evidence.
Keeping the boot was tried, and the simulation showed that it hides a rollback: a copy of the disk from before the save of a loss passed as intact.
Test: `FailedDiskTest.DroppedWritesAreCopiedFromAFullNodeThatCannotSaveItsState`.

**Earlier releases.** A witness of 0.2.0 or earlier does not count its pauses, so one that was paused while the disk was written still counts as continuous. Its messages are the same
whether it ran beside two dead peers or was paused beside two live ones, so no upgraded node can tell those runs apart. Counting no such witness would stop every restart beside a
dead node during an upgrade. It is thus one of the defects that end with the upgrade of that node.

**Cost.** The node waits for the third replica if its only witness is of an earlier release and has restarted, or if the copy of dropped writes fails.
