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

**Tests.** `QuorumRecoveryTest.*`, `FiveVoterForkTest.AtMostOneOfTwoConcurrentRecoveriesSucceeds`, `test_survivor_of_two_lost_disks_recovers_the_quorum`.
