# A lost metadata quorum was permanent

**Found by** the simulation, and shown on real processes by an independent model that tested recovery.

**Symptom.** After the loss of two of three disks, or one of two, the empty nodes never started, and no command got the surviving copy out. The loss of
their `raft` files alone, or a restore of all disks from snapshots of different times, ended all schema changes.

**Cause.** An empty member, and a voter with a new id, are readmitted by an entry of the log.

**Fix.** `recover-metadata-quorum`. It cannot be automatic, because a lost majority looks like a partition. Every member must answer or be named as lost.
Those that answer pause Raft for 10 s, which also excludes a second recovery. The new group starts from the newest log among them, including its uncommitted
entries, which the lost voters may have committed. Entries of the existing type that changes a server id then revoke all old votes, and the whole result is one
write of the `raft` file. Old voters that restart need a survivor's answer before they vote, and so learn of the revocation. One that returns with later changes
is [detected](metadata-fork.md).

**Cost.** None without the command. It relies on the operator's word that the named nodes do not run.

**Bugs of the command,** found by an independent model that tested membership:

- A node that had lost only its `metadata` file rejoined with the rows of a lost table, and the next table got that id. A recovery now skips at least a million table ids.
  Refusing such a node would lose its writes also when no change was lost.
- An intact node that had only seen one more election exited as diverged, with the last copy of `QUORUM` writes. The history now treats the empty entries of all leaders
  as equal, and a recovery starts with 1,000 of them. A leader can now take two of the history's 128 segments.
- A sole survivor at a new address waited for another member and accepted no command. `accept-data-loss` now ends that wait too.
- The next added column got the id of a lost one, and returned its values. A recovery now skips 1,024 column ids of every table; they index arrays, so it skips no million.
  The skipped ids count as dropped columns, so reads of these tables check for residual rows, and each plan is some kilobytes larger.
- The recovery adopted an uncommitted entry of the survivor, and an intact node that had committed an empty entry at that index exited as diverged. Dropping the entry would expel
  a node that had committed it. The history now records each recovery with the hashes of the logs that continue a prefix of the adopted entries with empty ones. Such a log
  has the state of that prefix, and its node fetches the whole state.
- A majority that was declared lost and returned with later changes kept serving, because it agreed with its own voters. A node now exits once it differs from a member whose
  history has more recoveries. A first version believed any peer, so a removed node or another cluster of the same name could stop healthy nodes. If the command was run by mistake beside a running majority, that majority stops when the partition ends.

The last two need feature level 3.

**The next added field of a user type returned the values of a lost one.** A value identifies its fields by index, and clients see the indexes, so none can be skipped. No node can tell
whether a field was lost: the survivor has the same log in both runs, and a node with such values may rejoin at any later time, so a scan of the stores proves nothing. A proposer now refuses to add a field to a type
that a column from before a recovery uses. It recognizes such a column by the skipped ids above it, so no format changes. The cost is permanent for those types: the operator must
decide, with `allow_fields_after_recovery` on the coordinator. That [includes](../schema/lost-field-of-earlier-release.md) a recovery below feature level 3.

**What remains.** A returning majority serves until it reaches a recovered node, because until then it has the same input as after
its own restart (`FiveVoterForkTest.LostMajorityServesUntilItReachesARecoveredNode`). Two sides that have each run the command keep serving apart.

**Tests.** `QuorumRecoveryTest.*`, `FiveVoterForkTest.AtMostOneOfTwoConcurrentRecoveriesSucceeds`, `FiveVoterForkTest.DivergedMajorityStopsAfterARecovery`,
`FiveVoterForkTest.RecoveryOnARemovedNodeStopsNoMember`, `MetadataForkTest.RecoveryStopsNoNodeOfAnotherCluster`, `test_survivor_of_two_lost_disks_recovers_the_quorum`.

**A comment timed out after a recovery,** found by a model's reading of the code. The recovery skips column ids, which is an unconfirmed change of every table while the lost nodes form a quorum, and each
statement waited for the earlier changes of its table. A statement that only sets options on which no request depends repeats no such change, and no longer waits.
Test: `RemovalBarrierTest.CommentDoesNotWaitForTheNodesOfALostMetadataQuorum`.
