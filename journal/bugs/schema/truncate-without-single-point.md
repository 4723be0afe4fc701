# TRUNCATE kept earlier writes and lost later ones

**Found by** an independent model that tested replication.

**Symptom.** Of a sequential client's `QUORUM` writes, 4612 and 4614 survived a `TRUNCATE` and 4613 did not, once in 728 statements and
without any fault. With two of five nodes cut off, that lasted as long as the partition.

**Cause.** Each node used the new table id as soon as it had the entry, while other quorums still accepted the old id. The barrier delayed only the statement's answer.

**Fix.** A node that applies a change which gives the same statement another meaning holds the table's requests. It runs the barrier itself, from
gossip, and releases them when no quorum and no lease accepts the old definition. The hold is saved with the pending removals. A node also accepts a
peer's release, since gossip about a dead node does not survive a restart of the cluster. Adding and dropping columns need no hold: a statement that
names such a column is valid on only one side of the change.

| Other option | Why not |
|---|---|
| A replica fetches the sender's epoch before it answers | Orders one range, but not two ranges on different sides of a partition. |
| A second log entry that activates the change | Needs a new entry type, a node that proposes it after a crash, and the metadata quorum to end the hold. |
| Hold until all replicas have it | One machine that fails at that moment would stop the table. |

**Cost.** The table's requests pause until the nodes have saved the change, and for 30 ms more if one is down. Such a change is refused while
a quorum is down. The proposer asks all nodes first, because the failure detector takes seconds (`RemovalBarrierTest.QuorumThatHasJustFailedLeavesNoTableHeld`).
If a quorum fails after that query, or cannot save the change, the whole table is unavailable until one of its replicas returns or is removed.

**Tests.** `TruncationOrderTest.*`, `RemovalBarrierTest.TableIsHeldAcrossARestartUntilEveryQuorumHasItsRedefinition`, and the order of
surviving rows in the simulation's final scan.

**Regressions.** An independent model that tested the fence found two.

- Requests kept their admission memory while they waited for a held table, so 38 of 265 reads of another table failed as `Overloaded`. From 750 ms after
  a core's first wait for a hold, only one request at a time waits and the others are `Unavailable`. Refusing all of them would fail a client's first request after
  a slow but successful `TRUNCATE`. Other tables can still be delayed during those 750 ms. Test: `TruncationOrderTest.LongHoldDelaysNoOtherTable`.
- A node of 0.2.0 commits a change of the default TTL without checking for quorums, and does not count as fenced. With one replica down, upgraded nodes
  held the table until it returned. No table is held below feature level 2: earlier versions hold nothing, so a mixed cluster has no single point of effect either way.
  Test: `test_alter_through_an_earlier_release_holds_no_table`.

**The first 750 ms (open).** Two fixes were considered by reading, and none was built. Limiting the waiters to half of the admission memory would fail the excess in every ordinary hold of a
busy table, which now only waits. Lending their memory, as waiting cache misses do, helps no writes, and the release would start all reads at once with up to four times the pool.
