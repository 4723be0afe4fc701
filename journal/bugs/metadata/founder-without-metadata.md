# A rolled-back founder without its `metadata` file forked the log

**Found by** the simulator, with `--only disk_rollback,disk_corruption,disk_exhaustion,flush,kill --seeds 207`. It was not repeated on real processes.

**Symptom.** The founder and a second voter committed a schema change, and the second stopped. The founder restarted from an earlier disk with a damaged
`metadata` file, beside the restarted third voter. The two elected a leader, the change was lost, and the second voter stopped as diverged when it returned.

**Cause.** Without that file, a node starts from its Raft snapshot. Until the first compaction of the log, the founder's snapshot has no other node.
The witnesses come from the applied state, so the founder asked none and counted as verified, although its log had three voters. Its answer then ended the
wait of the third voter.

**Fix.** If the log has another voter and the applied state has none, the verification needs at least one answer. Gossip brings a later state, whose voters
are then awaited as usual. `recover-metadata-quorum` still ends the wait.

**Cost.** Such a founder waits like any other restarted voter. Its log could not elect a leader without another node anyway.

**Tests.** `MetadataForkTest.RolledBackFounderWithoutMetadataWaitsForItsWitness` fails without the fix.
`MetadataForkTest.FounderWithoutMetadataRestartsBesideADeadVoter` checks that one running voter still suffices.
