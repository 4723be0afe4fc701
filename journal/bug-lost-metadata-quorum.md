# A lost metadata quorum was permanent

**Found by** the simulation, and shown on real processes by an independent model that tested recovery.

**Symptom.** After the loss of two of three disks, or one of two, the empty nodes never started, and no command got the surviving copy out. The loss of
their `raft` files alone, or a restore of all disks from snapshots of different times, ended all schema changes.

**Cause.** An empty member, and a voter with a new id, are readmitted by an entry of the log.

**Fix.** `recover-metadata-quorum`. It cannot be automatic, because a lost majority looks like a partition. Every member must answer or be named as lost.
Those that answer pause Raft for 10 s, which also excludes a second recovery. The new group starts from the newest log among them, including its uncommitted
entries, which the lost voters may have committed. Entries of the existing type that changes a server id then revoke all old votes, and the whole result is one
write of the `raft` file. Old voters that restart need a survivor's answer before they vote, and so learn of the revocation. One that returns with later changes
is [detected](bug-metadata-fork.md).

**Cost.** None without the command. It relies on the operator's word that the named nodes do not run.

**Bugs of the command,** found by an independent model that tested membership:

- A node that had lost only its `metadata` file rejoined with the rows of a lost table, and the next table got that id. A recovery now skips at least a million table ids.
  Refusing such a node would lose its writes also when no change was lost.
- An intact node that had only seen one more election exited as diverged, with the last copy of `QUORUM` writes. The history now treats the empty entries of all leaders
  as equal, and a recovery starts with 1,000 of them. A leader can now take two of the history's 128 segments.
- A sole survivor at a new address waited for another member and accepted no command. `accept-data-loss` now ends that wait too.

**What remains.** Column ids index arrays, so none are skipped: after a lost `ALTER TABLE ADD`, the next column can return the lost one's values from a node that rejoined
without its `metadata` file. A majority that was declared lost and returns with later changes keeps serving apart from the recovered nodes, and `status` reports it
(`FiveVoterForkTest.DivergedMajorityKeepsServingAfterARecovery`).

**Tests.** `QuorumRecoveryTest.*`, `FiveVoterForkTest.AtMostOneOfTwoConcurrentRecoveriesSucceeds`, `test_survivor_of_two_lost_disks_recovers_the_quorum`.
`QuorumRecoveryTest.NextColumnGetsTheIdOfALostOne` shows what remains.
