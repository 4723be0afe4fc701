# Review of the tests that changed after `eded327`

An independent model, which wrote none of the fixes, read each change to an existing test, checker, injector or harness file up to `dcae8d1`.
It asked whether the check is as strict as before, and whether the change follows from a safety fix.

## Corrected

| Change | Problem | Correction |
|---|---|---|
| The simulation sets default TTLs | After a failed `ALTER`, no later write to that table was checked for loss | The period ends, or the table is replaced |
| The simulation forces takeovers beside stopped nodes | A removed node counts as stopped for ever, so all later takeovers were forced | Only members count |
| `SlowClockBatchTest` | It ignored the results of the slow coordinator, which now refuses every batch | It requires the refusals, and that they store nothing |
| The planted bug `purge_ignores_unfinished_batches` | After a fix, its substitution stopped all purging, and 1,200 seeds passed | It purges too early again; seed 36 fails |

## Accepted

| Tests | Change | Reason |
|---|---|---|
| Missed removals, the removal barrier, batch logs, `stale_metadata.py`, a full disk without reserves | They expect a refusal, or create the name later | A dropped name needs all replicas. The data checks remain |
| Compatible schema changes, a stalled disk, statements across an upgrade | `ADD` is fenced, `TRUNCATE` times out, and `DROP` is refused beside 0.1.0 | Each new outcome is asserted |
| Two `RegressionTest` cases | A write at `ONE`, and a TTL change for a new table | The old set-ups are refused. The rollback case still fails without its fix |
| Address changes, formation, wiped nodes, `VoterHandoverTest` | They drain, start a further node, or run `accept-data-loss` | A second process must form no quorum. Two handover cases still fail with parts of their fix removed |
| Restarts of a cluster, returning holders, restarts beside a full disk | They wait for a third replica, or run `accept-data-loss` | A witness that was down verifies nothing. The data checks remain |
| Clock steps, fast clocks, transitions | Errors are within the margin or on all nodes, and writes have a creation time | A wrong clock is refused |
| A mutation above the segment size, lists with one timestamp | They expect the opposite | They asserted the bug |
| All others | Moved helpers, more inputs, more checks | Limits are unchanged |

The rows on dropped names, addresses and restarts expect less availability than before. That is the cost of those fixes.
`SlowClockBatchTest` no longer reaches the replay of a batch that is dated before the fence.

All 66 planted bugs are caught, 63 of them within 220 seeds or by their directed test. The others need seeds 238, 305 and 594 (`last_copies_are_discarded`).
The unchanged program was not run on each of the failing seeds.

## Reproductions that accept a refusal

Seven scripts on real processes needed a step that is now refused or needs the operator. Each copy passes, as does its control, and each shows its bug on `eded327`.

| Bug | The copy |
|---|---|
| Deleted rows return after a clock step | Accepts refused inserts |
| A snapshot revives a dropped column | Adds the column in the new cluster. The review added a count of the restored rows |
| No metadata quorum after all disks are restored | Runs `recover-metadata-quorum`, so it shows no automatic recovery |
| A write at `ONE` is lost after a missed `DROP` | Repeats the creation and the writes. The review made it require the `DROP`, and repaired its control |
| A topology change hides a lost range | Sets `host_id`. The author's copy deleted only the SSTables; this one still wipes the disk |
| Missed ranges apply to a new keyspace | Runs both with the refusal and with `ALTER KEYSPACE` |
| A rolled-back node uses a dropped table | Creates the table later, and also reads during the fault |

## Tests that depended on their seed

| Test | Cause | Result |
|---|---|---|
| `RecordOnADiskThatReturnsAfterSomeRoundsIsAppliedNowhere` | The healing delivered records that blocked links had held back, so whole batches were rightly applied | The fixture's reset of connections is correct: 19 of 24 seeds fail without it, and 0 of 121 with it |
| The same test, its discard count | The returned disk is rebuilt wherever a round has passed it, so only 30% of the records, by their random buckets, reach the replay. Of 12, none did in 3 of 60 seeds | 96 batches and the same assertions: at least 15 are discarded in each of 60 seeds |
| `TierMergesDoNotStarvePurgingOnASlowDisk` | [A bug in compaction](../bugs/storage/tier-merges-starve-purging.md) | Fixed; the test is unchanged |
| `SurvivorsShareReplayWithoutDuplicates` | The partition healed just as the survivors' connections reached their idle timeout of 60 s. Presumably a watermark was lost there, which causes a takeover | It lasts 10 s longer. At `dae7b98`, 7 of 200 seeds failed before, and none after |
| `UniformlySlowDisksMoveNoReads`, and the same for links | The limit of 5% on disk reads was about one standard deviation of the samples | The same limits on samples of 5 s. 4 of 20 seeds failed before, and 0 of 24 after |

Three more are [examined separately](../bugs/overload/overload-prolongs-read-ramp.md#tests-that-depended-on-their-seed); one of them remains sensitive to its seed.

## Second review

Another independent model checked the changes that the first reviewer had written. It ran the three tests with their own seeds only, and the scripts on `e577acc` and `eded327`.

| Change | Verdict |
|---|---|
| `SurvivorsShareReplayWithoutDuplicates` (`f118ca1`) | Accepted. All assertions remain exact. The old duration equalled `idle_timeout`, and a takeover after a missing watermark is documented. The loss of that watermark is still inferred, not observed |
| `UniformlySlowDisksMoveNoReads`, and for links (`0d66eed`) | Accepted. The old samples had about 640 and 1,300 disk reads, so their ratio had a standard deviation of 4.4%; it is now 1.6%. An excess in the first second alone must now reach 25% to fail, but remote and hedged reads keep their limit for that second |
| A rolled-back node uses a dropped table | Accepted, and stricter. It passes, and `eded327` returns 100 dropped rows |
| A topology change hides a lost range | Accepted; the checks are unchanged. Both variants pass. On `eded327`, the one with `ALTER` fails, and the one with a join in 1 of 3 runs, so a pass of that one proves little |
| Missed ranges apply to a new keyspace | Accepted, and stricter. It passes, and fails on `eded327`. Only the run with `ALTER KEYSPACE` still reaches the trigger |

It also adapted two more scripts, which the third review checked. Each passes on `e577acc` without a failed read, and shows its bug on `eded327`. The controls pass on both.

| Bug | Why the set-up failed | The copy |
|---|---|---|
| A resent write crosses a dropped backlog | No write is logged without a schema lease, which needs the paused replica. Also, only 7 of the 100 large unprepared writes were admitted at once | Prepares the writes, and resumes the replica for 2 ms at a time until they are logged. It requires 16 MB of unacknowledged writes after the drop |
| A cancelled replacement, with all nodes up | No running witness had observed the intact node, so its disk stayed unverified | Runs `accept-data-loss` on that node, never on the erased one, and also requires that all reads succeed |

## Third review

A third independent model read the changes to existing tests from `d9ba0a0` to `84c7dba`, those two scripts, and a patch of the simulated operator. It ran nothing.

| Change | Verdict |
|---|---|
| `TransientOverload*`: the baseline (`9f2a6a8`) | It was less strict. Two thirds of the baseline are now on the shared device, where no check limits the disk reads. A lasting excess that begins there must reach 17% to fail, not 5%. A comparison of `before` with `healthy` now closes the gap. The division by cold reads is accepted |
| The same with stock routing: the sum of four runs | Accepted. An excess in every run has the same limits, and latency and hedges are checked with three more seeds. An excess in one run alone must reach 20% after the overload, or 80% during it. `DataRampTest` covers the known cause of that |
| `BatchPurgeTest::interrupt_replay` (`9f2a6a8`) | Accepted. It reaches a partial batch more reliably, with the same assertions and attempt limit |
| A scrub in `test_node_that_lost_data_does_not_form_a_stale_quorum` (`5510baf`) | Accepted; see below |
| `LateWriteTest` (`ded5ad4`) | **Less strict, because its fix was undone.** One expected failure replaces three tests, and the README lists the bug. The retry of a batch, and that of a value that compaction dropped, lost their tests. The test of the read count is stricter |
| `ManyElementsOfALongListAreAssignedByIndex`, three witness tests, `NodeThatCopiesNoRangeLearnsTheReset` | Accepted, and stricter. Expected failures became assertions, and the last test wipes a second node |
| `make_history` | Accepted. Empty entries no longer conflict, by design and with their own test. The same assertions apply to entries with commands |
| `NodeKeepsRunningAfterAFailedLogWrite`, `HeldTableIsUnavailableAndReported` | Accepted. The first waits so that its fault hits the intended write; the set-up of the second only moved |
| The simulated operator stops waiting for a retired replacement | Accepted; not part of `84c7dba`. A retired node never starts, so the wait could not end. The checks are unchanged. If the cluster itself removed a replacement, that would no longer show as an unfinished change |
| Script: a resent write crosses a dropped backlog | Accepted. Any stale read still fails it, and a pass has a further precondition. The resend is inferred from the unacknowledged bytes |
| Script: a cancelled replacement | Accepted. Its check is stricter, but it shows no recovery without the operator. No run shows that the bug still appears after `accept-data-loss`, so `RebuildDuringRemovalTest` is the main evidence for the fix |

**The scrub** follows all `QUORUM` reads, so it hides no stale read, and each replica is still read alone at the end. In the failed run, the final repair reported a checksum mismatch
and no differences. The node logged that block as lost about 1 s after its last slow read, and had recovered 25 ms later. That is the documented behaviour:
a tracked read uses one replica's storage, so the test was wrong to assume that its reads find every corrupt block.
The scrub would hide a read that finds corruption but starts no recovery. `LsmCorruptionTest.RecordBlockLosesOnlyItsSpanUntilCleared` checks that a read reports the loss,
and `RecoveryTest.BadBlockQuarantinesOnlyItsSpan` that a reported loss is recovered.
The old test passed 12 of 12 runs on `eded327` and 1 of 2 after the fixes. Those are too few to tell whether corrupt blocks now stay unread more often.

## Fourth review

A fourth independent model read the changes to existing tests and documents after `eb1e679`. These tests had become less strict:

| Test | Problem | Correction |
|---|---|---|
| `test_compatible_changes_keep_statements_working` | Python prepared all statements again after `ALTER TYPE`, and Node.js left the last check | Python prepares only the one that binds the type. Node.js gives both names, and is checked |
| `test_second_copy_keeps_the_row_marker_after_an_update` | It lacked the case that had shown the bug: a permanent row, and a dual `UPDATE` | That case runs too |
| `LsmModelTest`, `DeadBlockModelTest`, `DeletedRangeTest` | They wrote SSTable version 4 instead of 3, which upgraded nodes still read | The models mix both, and `DeletedRangeFormatTest` runs with each |
| `RegisteredClientLearnsOfAPeerStoppingAndStarting` | It has three nodes, because one of two reports no failed peer. The changelog omitted that cost | The changelog states it. Another test has an announced stop with two nodes |

The other changes are stricter, or expect a refusal that the changelog states. One expected failure became a [documented difference](../bugs/cql/cassandra-literal-forms.md)
instead of being fixed: nested integer literals for a `double` column.

One attempt to test the automatic snapshot of a rolled-back node did not show that known issue. It deleted a row, ran `compact` after its grace period,
rolled one node back, and dropped the table before that node started. The restore did not return the row; whether the tombstone had been purged was not checked.

## Fifth review

A fifth independent model, which wrote none of these tests, read the changes to existing tests after `3cfe0a8`.

| Change | Verdict |
|---|---|
| Expected failures that became assertions: erasure, passwords, missed tables, delayed `TRUNCATE`, unlogged batches, metadata forks, list appends, scan timeouts, batch purging, a broken link | Accepted, and stricter. Where a fix refuses the request, the refusal is asserted |
| `RecordThatOnlyAStoppedNodeHas*` | A version that expected the unacknowledged batch to be dropped whole was accepted. The original is restored, because that [change was undone](../bugs/purging/down-node-stops-purging.md) |
| `CoordinatorWithoutReplicasStillAcceptsASupersededOriginal` was deleted | Accepted. It compared metadata; `SupersededQuorumTest` checks the answers of quorum reads. No test has a coordinator without replicas there now |
| Three restore tests pass `allow_purged_deletions` | Accepted. Their table has no grace period, so the restore is now refused. The assertions are unchanged |
| `LargePartitionRepairTest` counts distinct mutations | Accepted. A second copy of the same mutation shows no part of a batch |
| `block_connection` waits 2.5 s instead of 1 s, after a first read | Accepted. Both only establish that the write is blocked, and no assertion changed |
| The expected failure of a large partition loads three times as much | Accepted. The bug was narrowed, and the README says so |
| Further expected failures that became assertions: a rollback's cleanup, a first restore, large bounds, large versions, expired values | Accepted. Where a bug was only narrowed, a new expected failure shows the rest |
| `RecordOnADiskThatReturnsAfterSomeRoundsIsAppliedNowhere` has 96 batches instead of 12 | Accepted. None may be applied; only its precondition, a discarded batch, is met more easily |
| The simulated founder and one formation test start without the founding delay | Accepted. The delay is a safety fix; later starts keep it, and `TakeoverTest.AllSeedsWithEmptyDisksRejoin*` checks it. The formation's limit of 1 s no longer applies to the defaults |
| `NodeGroupTest::send_query`, `StopHazardTest`, signatures, patterns of planted bugs | Accepted; no check is weaker |
| `replica_choice_test.cc` since `eded327` | Accepted, with the reservations of the second and third review. The limits are unchanged, but the disk reads of stock routing are summed over four runs, so an excess in one run counts a quarter |

The planted bug `write_without_a_lease_is_converted` passed 1,200 seeds. A successful change of the default TTL now needs all replicas, so only a write that overlaps
the change can use the old one, and the checker allows that write either TTL. The entry now names a directed test, which fails with it.

Random seeds lacked the triggers of several fixes. Each was added, and the fix was then removed to see a seed fail:

| Trigger | Planted bug | Failing seed, with `--only` |
|---|---|---:|
| Batches on one partition, and a check that reads show them whole | `read_repair_copies_only_the_slice` | 7 |
| A write at `ONE` through a node that missed the `DROP` of a recreated name | `name_is_reused_before_its_drop_is_saved` | 1 |
| A cancelled replacement, with a wipe of the other copy | `rebuild_ignores_a_node_that_is_being_removed` | 20 |
| A rollback beside a paused witness | `paused_witness_verifies_a_disk` | 88 |
| The same beside an isolated one | `isolated_witness_verifies_a_disk` | 5 |
| Purging beside a down node after unfinished logged batches; a copy in a partition of more than three nodes | None was planted | |

In a larger cluster that copy can take over. Seed 6223 then failed, because the check of the stores counted the superseded original as a replica that lacked a write.
No read was wrong. That check now skips the original in this case, as in the other takeovers; quorum reads through both processes are still checked.

## Sixth review

A sixth independent model read the changes to existing tests from `e6891ae` to `e826053`, and those that the fifth had written.

| Change | Verdict |
|---|---|
| `RoundsBesideADownNodeComplete*` were deleted with their fix | **Less strict.** Both check that batches complete, which also holds without that fix. They are restored as `BatchesCompleteAfterRoundsBesideADownNode` and `InterruptedReplayCompletesAfterTheGracePeriod` |
| `RangesWhoseReplicasAreUpArePurgedWhileANodeIsDown` is an expected failure again, and replaces the one with two down nodes | Accepted. Its fix was undone, and the README lists the bug. `RecordThatOnlyAStoppedNodeHas*` is again the test of `3cfe0a8` |
| `RestoreTest.ReceiptsSurviveTheLossOfADisk` was deleted | Accepted. It required the behaviour that reported lost rows as `complete`. `RestoreReceiptTest` requires the opposite, and the manual states the cost |
| Further assertions in two restore tests; `evict_outcomes` | Accepted; stricter, or only moved |
| A rollback without a running witness (`48a5df6`, `c174d9e`) | **Less strict in one respect.** Every holder stayed down for at least 0.5 s, where a quarter had started together with the old disk. Half of the runs with a power loss now omit that delay |
| The rest of those two commits | Accepted. They add checks and triggers. `write_without_a_lease_is_converted` is caught by a directed test only |
| A superseded original counts as no replica (`d950f4f`) | Accepted. The exemption applies only to the new partition of a larger cluster, and quorum reads are still checked. It also applies when the copy does not take over |
| The audit's exemptions (`dfd252d`) | Accepted, and stricter; from reading. Both releases print the version that it parses |
| The fix `e6891ae` | Accepted; from reading. Releasing a round cancels its queued writes, and nothing suspends between the new check and that release. The only other wait follows a replica's refusal, so that write already counts as sent |

## Seventh review

A seventh independent model read the changes to existing tests from `06e4eb5` to `2bbe45a`.

| Change | Verdict |
|---|---|
| `RestoreIntoTheLiveTableContinuesUnderItsHold` became `KnownIssueRestoreIntoTheLiveTableIsRefusedUnderItsHold` | **Less strict.** It had lost the assertion that `check-restore` succeeds, which holds and is restored. The expected failure is accepted: its fix returned purged rows and was undone, and the README lists the bug |
| A repair during a copy waits until the joining node is up (`1a29dc7`) | Accepted. It waits for a condition, still asserts that the copy runs, and accepts only the same error |
| The simulation restores no disk of a removed member (`08af809`) | Accepted; a directed test now checks that such a disk is refused. The condition is wider than necessary: it also covers a corruption without a new admission, and a copy that was taken while the new member was down. It skipped none of 322 `disk_rollback` faults in 80 seeds with topology changes, wipes and corruption |
| `NextFieldDoesNotGetTheIndexOfALostOne` expects a refusal for an unused type | Accepted. A lost field may have used that type. `TypeOfAKeyspaceWithoutEarlierUserTypeColumnsGetsAField` checks the case that still succeeds |
| `ConfirmedClockTest` accepts only a small step | Accepted, and stricter: the lag is exact, and is checked for two days |
| Expected failures of restores, batches, clocks and statement ids became ordinary tests | Accepted. Each asserts the correct result, and the narrower bugs have new expected failures |
| `SlowSnapshotsThatStartTogetherKeepTheirTombstones`, `DeadWitnessRestoreTest`, `ReplicaCluster` | Accepted; only moved |

## Eighth review

An eighth independent model read the changes to existing tests from `9e2e314e` to `5eab549b`, and two earlier ones. The next section checks its corrections.

| Change | Verdict |
|---|---|
| The simulation wipes an old disk that has lost its backlog (`39dcf2b6`) | **Less strict;** from reading. Such a disk had to recover without an operator. That wait is the cost of the fix, and no check of data changed. The condition was also too wide: it held for a node that had any disk error earlier in the seed, or that `AddressInjector` allowed to exit. Since `7469e90c`, which had no review, it needs a disk fault of that node since the last complete recovery. `OldDiskBacklogTest` requires that there is no wait without one |
| `last_copies_are_discarded` named a directed test (`194198ae`) | **Less strict.** 4,000 seeds passed because the substitutions left a later delivery check in force. A third one removes it, the entry uses random seeds again, and seed 149 fails only with the bug |
| `DelayedTruncationTest` creates its keyspace without a timestamp (`722755c3`) | **Less strict.** Constant timestamps and queued statements no longer had to succeed in a keyspace that a driver has created. 20 of the 22 tests pass with the old set-up, which is restored. Only the three with a slow clock keep the new one, as `SlowClockTruncationTest`; the changelog states that refusal |
| `StateWithoutCreationsAdmitsNoDelayedStatement` first truncates its table | It checks more, but had lost the case of a table that was only created. That is restored as a test of its own |
| `ReplacedNodesReturnNoPurgedRow` truncates the unwritten table (`234e4c5f`) | Accepted. The check of the purged row is unchanged. The refusal without that `TRUNCATE` is the cost of the fix, with an expected failure and a line in the README |
| `max_burst_size` defaults to 4 (`076fd5d8`) | Accepted. The old default drew from an empty range. Random seeds set their own value |
| Expected failures of clocks, delayed statements, restores, fences, successors, old disks, pulls and repairs became ordinary tests | Accepted. Each asserts the correct result, and the narrower bugs have new expected failures. `PullIsolationTest` allows a later copy of a part of a batch, which shows nothing new |
| `SlowRequestsAreAttributedToTheDiskOrAPeer` (`df400d7`) | Accepted, and stricter: it only gained 20 writes and an exact count |
| `statement_id_test.cc` since `3cfe0a8` | Accepted. No assertion became an expected failure; the new ones are new cases. An outdated Node.js value now gets exactly one `Unprepared` before the same refusal |

## Review of the eighth review's corrections

Another independent model compared these tests with `9e2e314e`.

| Change | Verdict |
|---|---|
| `StoreThatIsLostDuringAnInterruptedMoveIsCopiedAgain` syncs its removal (`3304053a`) | As strict; from reading. The time of the kill and the assertions are unchanged. The following power loss could revert the removal, and then nothing had to be rebuilt |
| `DelayedTruncationTest` (`32e7c8c2`) | As strict. Its fixture and remaining tests are identical again |
| The three tests of `SlowClockTruncationTest` | **Less strict, and not corrected.** Their assertions are identical, but a slow clock no longer has to succeed in a keyspace that was created with a timestamp. That refusal is the cost of the fix, and has a line in the README and `DelayedKeyspaceTest.KnownIssue*` |
| `FetchedCreationsTest` (`32e7c8c2`) | As strict. The restored test has the original steps and assertions, and waits 5 s instead of 1 s before it edits the stored state. The former expected failure now requires three refusals on two nodes |
| `last_copies_are_discarded` has a third substitution (`52476b7c`) | The checker and the faults are unchanged, and seed 149 again failed only with the bug. But **the planted bug is larger**: it also removes a delivery check that `9e2e314e` already had, so no seed shows the loss of the quorum condition alone. Accepted, because the entry of `9e2e314e` could not compile: it assigned `Result<>` to `Result<bool>` |

## Ninth review

A ninth independent model read the changes to existing tests from `21aa0b07` to `87177c88`.

| Change | Verdict |
|---|---|
| A node may exit once after the restore of a copy from before a data loss (`24302fc8`) | The old check was wrong, but the new one was **less strict** than needed: an unused allowance lasted for the rest of the seed, and covered any status. It now covers only `EXIT_FAILURE`, and ends when the node is verified. 600 seeds with wipes and rollbacks pass, and the last 450 used it three times |
| The reads of `CacheDemotionTest` accept a miss on a split partition (`17be3745`) | **Less strict** for the existing tests, which pass without that. It now applies only to the new tests that let partitions grow |
| `demoted_heads_never_expire` names `RowSubsetTest` (`8082024e`) | Accepted. The bug is detected in `RowSubset`, to which the check has moved |
| `EverySixthJoinCompletesTheGroupsAndNoTokenMoves` starts at 42 nodes instead of 40 (`efdcb541`) | Accepted as a cost of the design. A cluster formed with 40 nodes had to reach four peers per node, and may now keep six. Its new test allows half the imbalance, but measures it within each rack |
| `TokenGroupingTest` forms nine nodes and adds one (`efdcb541`) | As strict. It keeps the vacancies that the tests need |
| `DroppedWritesAreCopiedFromAFullNodeThatCannotSaveItsState` expects no loss (`55ecfed4`) | The old test was wrong: it required a false rollback. The count is still exact |
| `FullDiskBootTest`, `NewPartnerWaiverTest` | Stricter. Expected failures became ordinary tests, and the second also checks the rows |
| The seven `SimulationKnownIssueSeed*` tests are deleted (`9eea237a`) | Accepted. They required failures. Five seeds have fixes with directed tests, one showed the wrong check above, and the last was matched to `FailedDiskTest.KnownIssueUnsyncedWrites*` by its log only |
| The campaign does not wait for the waiver of a joined node (`f9b17a9a`) | Stricter, but the campaign was not run with it |
| Timestamp refusals and the end of a clock error in random seeds (`a1fed80e`) | Stricter |
| A tenth of the seeds have `rolling_upgrade` (`a1fed80e`) | No check is weaker, but these seeds lack rollbacks, clones, late writes and large values, so a sweep has a tenth fewer of those |
| `take_slow_backup` writes 1,500 rows instead of 600 | As strict. It still asserts that the snapshots outlast the purge |
| `test_upgrade_fails_no_write` runs both restart procedures | Stricter |
| The slow log says `multi_read`; `sum_metric` and two monitors request `detail=cores`; `RequestLatencyIncludesTheWaitForAdmission` finds its histogram by kind (`98f717a3`) | As strict. They read the same values, and new tests check the sums of the default output |
| The parser and the schema no longer refuse counters (`a360390c`) | Accepted. The feature exists, and a table that mixes counters with other columns is still refused |
| `hedge_reuses_check_of_another_pair`, `batch_is_not_logged`, `demoted_heads_take_a_deletion` | The same bugs at their new locations; from reading |
| The scenario `refresh` loads a new table | As strict; from reading. The former scenario remains as `write-surge`, with the same traffic and checks |
| Types for ids and epochs, renamed fences, `ReadRoleTest`'s values, the options of the audit and of `scale.throughput` | As strict. No expected value or default changed |

## Tenth review

A tenth independent model read every modified or deleted file of `tests/faults`, `tests/audit`, `tests/simulation` and `tests/scenarios`, from 0.3.0 (`e52c9b1`) to `258e76f5`.
Unless a row names a run, its verdict is from reading.

### Process tests

| Change | Verdict |
|---|---|
| `test_upgrade_clock_step.py` was rewritten for peers of 0.3.0 (`bb710590`) | **Less strict.** Three schedules still apply and had no successor: old peers restart during a step, a member is down during a rolling upgrade, and a fast peer runs beside a down member. They are restored, now also check the rows, and pass. The refused probes and the time that a join trusted were defects of 0.2.0 |
| `test_upgrade.py` has no rolling upgrade from 0.1.0 or 0.2.0, and lost four tests of such mixed clusters | Accepted. Those releases cannot run beside this one. New tests check the refusal, and their data and snapshots after a full stop. The rolling upgrade from 0.3.0 has the same checks, and also runs beside a dead node |
| `test_old_witness_that_has_restarted_verifies_no_disk` cuts the power, and no longer waits until the old node serves | As strict for the upgraded node, whose position file would otherwise verify it. The removed wait checked the behavior of 0.2.0 |
| `test_column_dropped_before_the_upgrade_*` first waits for a metadata quorum | Stricter. A missing quorum can no longer cause the expected refusal |
| `test_upgrade_address_change.py` requires a wait where it had an expected failure | Accepted as the cost of strict voters (`cec4a8bb`). It now checks the wait, and the schema after `confirm-disks` |
| `test_upgrade_old_disk.py` | Stricter. Its expected failure passes. `confirm-clock` only lets 0.3.0 purge during the set-up |
| `workload.py` | As strict. The generator only moved into a class; all weights, timeouts and client counts are unchanged |
| `test_returning_holder.py`, `test_disk_faults.py` | Stricter. Each runs with and without the position file, and the variant without it is the original |
| The audit's rollbacks choose between a kill and a power loss | No check is weaker, but only half of them now reach the witnesses. The others test the position file |
| `injection.py`, `checker.py`, `test_formats.py`, `test_removal_barrier.py`, `test_stale_migration_source.py`, the rest of the audit, and `tests/scenarios` | As strict. They block the same links, follow a new message or flag, or add checks. The soak sets `max_write_age_seconds` so that it still purges |

### Simulation

| Change | Verdict |
|---|---|
| `DiskLossInjector` has two rollback schedules instead of three | Stricter. It no longer keeps witnesses reachable or lets them observe the writes first. The wait for a verification moved to the end of the seed. 30% of the stops keep the position file |
| The operator runs `confirm-disks` beside a lost node or voter, and after any reboot beside a full disk that cannot start | **Less strict for availability, and not restored:** that wait is the cost of `245afe69`, and is in the manual. No check of data changed. Beside a lost node, the operator also confirms nodes that a waiver would verify, so only `WaiverTest` and `RestartDuringRemovalTest` require that case |
| `History` accepts any expiry during a clock error | As strict. Only the new fault `clock_step` opens such a period, and `HistoryTest` checks its bounds |
| `PurgeChecker` ignores tombstones in seeds with late writes, and those seeds have no TTLs | Stricter on the whole. They had no fast purging before, and now also check the timestamp floor. About an eighth of all seeds lose their TTLs |
| `Workload`, the statements, `Scenario`, `ReplicaInspector` and the divergence schedule | Stricter. Pages of any size must be atomic, stores are read during repairs, and reads have `IN` lists |
| Nodes are lost in seeds with disk losses | Stricter. The two kinds excluded each other before, and now only may not overlap |
| With `--only`, `--require-coverage` requires only the probes of those fault kinds | As strict. No test used both flags |
| A replacement is cancelled only after its admission (`2e315e15`) | The old schedule was wrong: it cancelled the cluster's own regrouping. The timeout and the checks are unchanged, and `TopologyOperatorTest` checks the new condition |
| A seed has 600 s of CPU time with sanitizers instead of 120 s (`7deaf089`) | Accepted. The limit detects hangs, and CI runs the same seeds with 120 s in the `dev` build |
| `ShortRollbackIsRepairedAlthoughTheWitnessDroppedItsBacklog` runs `accept-data-loss` | Accepted as the cost of `245afe69`. It first requires the wait, and then checks the same rows |
| `IsolatedOriginalMissesAWriteAtAll` and `StatementWithoutATimestampTakesEffectAtItsArrival` assert what was an expected failure | The checks are exact, but **these two bugs were not fixed**: they became limits of the fault model, which the manual lists. Three other expected failures of `DelayedTruncationTest` now assert the correct result |
| Tests propose the rename of a field directly | As strict. CQL now refuses it, but a node of 0.3.0 can still commit one |
| The other tests and the fixtures | As strict. Only names, types and includes changed |

### Planted bugs

The split of `planted_bugs.toml` lost nothing: 68 of its 71 names remain among 134, with the same fault kinds and directed tests.

| Bug | Verdict |
|---|---|
| `truncated_table_is_not_held` | Renamed to `truncated_table_is_not_blocked` (`f2f723f1`). Its directed test still fails with it |
| `paused_witness_verifies_a_disk`, `isolated_witness_verifies_a_disk` | Their code is gone (`245afe69`), because no single witness verifies a disk. `one_witness_verifies_a_disk` plants that, and the injector still pauses and isolates witnesses. Seed 4 catches it |
| `waiver_outlives_its_suspension`, `delivery_outlives_its_suspension` | New in that commit. **1,500 seeds miss the first**, and the sweep of the second was stopped after some minutes without a failure. `WaiverTest.WaiverEndsWithItsSuspension` and `WaiverTest.DeliveryEndsWithItsSuspension` each fail with their bug |
| `hedge_reuses_check_of_another_pair` | It still exists; two substitutions became one (`72aa7d14`). Seed 88 catches it |
| `batch_is_not_logged`, `read_repair_copies_only_the_slice` | The same bugs in rewritten code. Seeds 10 and 7 catch them |

### Changes after `258e76f5`

| Change | Verdict |
|---|---|
| The scenario `rolling-restart` waits for `check-ready` after each start | Accepted. The workload requires that signal, and the limits are unchanged. The longer event dilutes the share of late requests, but not the worst second |
| `alias_refresh.py` dates its writes by the clock, and adds late writes (`4f3df4c1`) | Stricter. Its two constant timestamps are now refused after a refresh, as the manual says. The checks are unchanged |
| `MissedIncrementTest` no longer asserts a part of a batch, and both counter workloads have more batches (`808e6d1c`) | Stricter. The old test asserted the bug. All checks of counts remain, and reads must now be atomic |
| `test_memory_limit.py` starts its readers while the node is paused | As strict. All requests still arrive before the first response. A reader that started late was disconnected, as documented |
| Tests of counter folds wait for the purge horizon (`074c1b40`), and seeds request folds | Accepted as the cost of that fix. The same assertions still require a fold. The seeds only add increments of 0 |
| `send_signal` returns from `SIGSTOP` only once the node has stopped (`064c5eae`) | Stricter. A paused node could still answer |
| `test_blocked_snapshot_file_delays_no_flush` allows 30 s instead of 3 s (`309f1835`) | Stricter. It was an expected failure, and now asserts that the listing is still blocked after the flush |
| `FailedAliasBatchTest` replaces `LateWriteTest.KnownIssueLoad*` (`d3a1bd86`) | Stricter. `ReplayCompletesTheAddedTable` has the same schedule, and requires the whole batch |
| `alias_write_is_not_confirmed` removes all confirmations (`d3a1bd86`) | **Less strict.** The narrow bug is restored as `unlogged_alias_write_is_not_confirmed`, and `AliasLevelTest` catches it. No test checks the confirmation before the first part of a logged batch alone |
| The audit's `empty_disk` sets `host_id` in a mixed cluster | The schedule was wrong: the changelog requires that, and one of three runs timed out. Its checks are unchanged, and it passes with an emptied upgraded node. The tenth model wrote this, and the eleventh checked it |
| The audit's `move_with_empty_disk` runs `confirm-disks` | The schedule was wrong since `cec4a8bb`, and timed out after 300 s. It now requires the documented wait, and its checks of data are unchanged. The tenth model wrote this, and another model checked it |

## Eleventh review

An eleventh independent model read these two changes. It did not run the audit or the counter test.

| Change | Verdict |
|---|---|
| `copy_data_directory` pauses only a running node (`d9956247`) | As strict. The pause had no effect on the killed node of the counter test. All other callers copy a running node, which is still paused |
| The audit's `empty_disk` sets `host_id` in a mixed cluster (`d781198b`) | As strict, and the changelog requires it. `disks` and `upgrade-topology` still empty a node without it. Release 0.1.0 lacks that setting, so the review omitted it again for a node that runs 0.1.0 |

## Five changes that followed a failure

An independent model, which wrote none of them, read each change and the code that it covers. It ran the simulation, but neither the audit, the scenario nor a sanitizer build.

| Change | Verdict |
|---|---|
| A restored disk may exit once (`24302fc8`) | **The exit is right, but the allowance was too wide.** The process cannot know that its successor has stopped. The allowance accepted any cause and status, at any later time. It has since ended with the node's verification, and now needs the message about another process |
| `move_with_empty_disk` runs `confirm-disks` (`817787d2`) | Accepted. The confirmation is true, because the moved disk is no copy, so all checks of data still apply. The schedule fails unless the node first reports the wait. It no longer shows an unattended start, which is the cost of the safety fix |
| `empty_disk` sets `host_id` in a mixed cluster (`d781198b`) | Accepted for an old binary below feature level 5, where the changelog requires it. **Too wide for 0.4.0**, which has machine fingerprints: in an upgrade from it, this fault never tests that an emptied node is recognized. Not narrowed yet |
| 600 s of CPU time for a sanitized seed (`7deaf089`) | Accepted. The limit detects hangs, and checks no promise. The other build runs the same seeds within 120 s, and five times the limit is less than the slowdown of six |
| `rolling-restart` waits for `check-ready` (`497d0664`) | Accepted, **but its share of late reads is not comparable with earlier runs.** It follows the manual's procedure, and the limits on the worst second, failed requests and start time are unchanged. The added idle time dilutes the limit of 1%, so a pass of that check alone proves less. The known issue remains listed |

## Other seeds for the tests of latency

Each run added a multiple of 1,000 to the seed of every `Simulation`, by a temporary change.

| Tests | Failed seeds | Outcome |
|---|---|---|
| `SlowDeviceDelaysFewRequests`, stock routing | 2 of 12, then 1 of 20 | [A bug, and a wrong sample](../bugs/overload/burst-inflates-read-depth.md) |
| `RollingRestartMakesFewReadsLate`, stock routing | 8 of 26, then 0 of 20 | [A bug](../bugs/overload/peers-bypass-their-copies-after-a-restart.md) |
| `StoppingNodeKeepsServingRarelyReadKeys` | 1 of 20 runs, then 0 of 30 | The node expected 115 reads in the sample that needs 100 to start a handover. The rate is now doubled for that sample |
| The other cases of `DiskOverloadTest` | 0 of 10 | Unchanged, except for the sample of the demand |
| `ReplicaChoiceTest.TransientOverload*`, `UniformlySlowDisksMoveNoReads` and its expected failure | 0 of 24 | Unchanged |
| `RepairTest.TransferFollowsDifference` | 0 of 60 | Unchanged. It measures 3.6 to 3.8% against its limit of 10% |
| The 13 tests of `tests/simulation/latency`, with two expected failures | 0 of 12 | Unchanged |

## Checks that were loosened earlier

| Check | State |
|---|---|
| Failed writes to one partition are atomic | Restored with its fix. Such a batch now also writes different columns, of which one may be dropped |
| The error of a committed but unconfirmed `DROP` is accepted | Kept. It is documented, and the table must then be absent |
| Copies of a node in a partition, and rollbacks without a running witness | Restored, except where the README lists a bug: two copies at once, and a witness that is cut off unnoticed |
| A second voter is lost only after the first has its vote | Kept. `recover-metadata-quorum` may lose schema changes, and has directed tests |
| Upgrade tests and the Node.js driver in CI | Restored. They are still skipped in a checkout without the Git history |
| `FailureAtAnyStepNeverPurgesUnrepairedTombstone` avoids scheduled rounds | Kept. It writes past replication, and 2 of 4 seeds fail without its restarts. Random seeds check the scheduled rounds |
| `BatchPurgeTest` has no replica groups | Kept. With groups, three cases often miss their preconditions. In a later run, 18 of 19 passed, and the last missed one. Random seeds have groups, batches and purge rounds beside a down node |
| Reads at `ONE` beside a superseded copy | Narrowed: none is exempt while the original is paused (400 seeds pass), and `SupersededNodeTest` checks all members. The rest stays, because the bug is open and the workload does not know a read's coordinator |
| Losses after log corruption, late requests with fast purging, the date of unread input | Kept; their causes remain |
| The audit's exemptions during an upgrade | Narrowed to an old binary of 0.1.0; they also applied to 0.2.0. The audit was not run with this change. Its tolerance for expiry was never changed |
| The audit's scrub | Intact replicas are now checked before it. A corrupted one still needs it: an isolated node must refuse a block that it finds corrupt |
| The audit's retries of admin commands | Kept. They run during or just after faults, where a refusal is documented. A command that fails for 300 s fails the audit |
| The oversized row waits for recovery before its repair | Kept. A repair is refused beside a recovering replica, so the original raced with the recovery. Its assertions are unchanged |
| 20,000 pipelined requests without shedding | They also run with the defaults, where each must get one result or `Overloaded`. Whether any is shed depends on timing |
| Floods of a statement that has had no response | Restored as `NodeTest.FloodOfAStatementWithoutAnEarlierResponseIsBoundedAndAnswered` |
| A client's recovery in 4.5 s instead of 1.5 s | Kept. Keys return gradually by design; with 1.5 s, 3,899 of 5,000 reads return |
| 72 idle frames a second instead of 50 | Kept. The second busiest node sends 51.2 |
| Three limits of `LsmCostTest` | Kept; the originals fail. It measures 1.02 reads per lookup (limit before: 1), 2.4 recycled files per new one (3), and 1.95 rewrites (1.5) |
| Two planted bugs need narrow fault kinds | Kept, and the cause is still unknown. Deterministic tests in CI catch both: `ReadTest.RowDeletedOnOneReplicaDoesNotSplitTheResult` fails with `no_short_read_protection`, and `RecoveryTest.DamagedReplicasWithTheLastCopiesOfARowWaitForTheOperator` with `last_copies_are_discarded` |
| The differential test | [Three rules are stricter](differential-test.md) |
| The simulation's blind spots | A read of a part of a batch now fails, unless it shows only the deletions. The others remain |
