# Recovery discarded the last copies of LOCAL_QUORUM writes

**Found by** an independent model that tested replication and recovery.

**Symptom.** With two replicas in each of two datacenters, one datacenter acknowledged 2,000 `LOCAL_QUORUM` writes during a partition and dropped its backlog.
Both of its nodes restarted with one damaged commit log record. They discarded their intact SSTables and copied from the other datacenter, so all 2,000 writes were lost.

**Cause.** A discard needed only half of all replicas to be intact. That intersects every `QUORUM`, but not every `LOCAL_QUORUM`.

**Fix.** Half of the replicas of each datacenter must be intact. Otherwise the node first shows that an intact replica has its rows, or waits for `accept-data-loss`.

**Rejected.** `intersects_quorums_of()`, which selects the sources of a copy. It exempts a datacenter that has no other live replica, because waiting gains nothing there. A discard
would destroy that datacenter's only copy.

**Cost.** A damaged node that is the only replica of its datacenter also needs that check, and waits for the operator if it has rows that no intact replica has.

**Test.** `DatacenterRecoveryTest.DamagedReplicasKeepTheLastCopiesOfALocalQuorum`.
