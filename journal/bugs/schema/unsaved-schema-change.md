# A schema change succeeded before it was saved

**Found by** independent models that tested power loss and replication.

**Symptom.** With slow disks, a power loss reverted a successful `ALTER TABLE` on two of three nodes, and 78 of 200 later `QUORUM` inserts got the
removed TTL. A replica that could not save a successful `TRUNCATE` restarted without it, and its writes at `ONE` were discarded.

**Cause.** A node publishes metadata after 100 ms even if it is unsaved. A statement waited for one node's save, and `TRUNCATE` for all replicas' publication.

**Fix.** Every change waits until a majority of the voters has saved it, a change of a table also [for every quorum](stale-table-definition.md), and
`TRUNCATE` for the save of all replicas.

**Cost.** A statement takes as long as the median voter's disk. `TRUNCATE` times out beside a replica that cannot write its metadata.

**Tests.** `RemovalBarrierTest.PowerLossRevertsNoSuccessfulChangeOnAMajority` and `TruncationNeedsAllReplicasToSaveIt`.
