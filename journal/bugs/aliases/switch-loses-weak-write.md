# A switch lost writes at `ONE`

**Found by** an independent model that reproduced suspected losses. The documents already listed its effect on late writes as a limit.

**Symptom.** A node was cut off under `LOCAL_ONE` writes through an alias, and a refresh ran beside it. The switch lost 7 to 20 rows, and returned 6 to 19 deleted ones. A late write could override such a deletion too.

**Cause.** A lease of 25 ms let one replica acknowledge a write. Neither the job nor the read of a late write could find it.

**Fix.** `raise_alias_consistency` raises every write through an alias to a quorum. It prefers `LOCAL_QUORUM`: the rule of logged batches turns `ONE` into `QUORUM`, which would stop a cut-off datacenter.
The first refresh of a table, and any during the upgrade, also awaits delivery among the live replicas, because older writes may be weaker.

One case remains: a write that names the table, runs below a quorum, and is only on a replica that is down during the first refresh. Step 1 cannot both work beside a dead node and know what only that node has.
`CREATE ALIAS` could need all replicas, and later direct writes could be raised too. That was designed and not built: it needs a stored mark, so that a daily `CREATE ALIAS IF NOT EXISTS` works beside a dead node,
and a direct write that overlaps or follows step 1 would be lost all the same.

**Why no fix is complete.** Take two runs in which one replica is cut off. In the first, it has acknowledged a deletion at `ONE` with timestamp 30, before the alias existed. In the second, it has not.
The other nodes have the same state in both. They get `CREATE ALIAS`, `ALSO WRITE`, a write with timestamp 20, the load and the switch, and must show that row in the second run. That leaves three options:

| Option | Why it fails |
|---|---|
| Refuse one of those statements | Both runs refuse it, so no first refresh works beside a dead node. That was a [bug](dead-node-blocks-added-table.md) too |
| Raise direct writes to a quorum | The deletion preceded the alias, so every table would lose writes at `ONE` beside a cut |
| Copy the deletion when its replica returns | The alias has shown the row by then, and the old table may be dropped. The replica's log does not tell the deletion from a direct write after step 1, which must reach only the table that it names |

No quorum read could show the deletion before its delivery. So the result equals that of a direct write at that moment.

**Cost.** A write at `ONE` through an alias waits for a second replica. It needed a reachable majority before.

**Tests.** `WeakAliasWriteTest.IsNotAcknowledgedByAnIsolatedReplica` and `AliasDeliveryTest.LateWriteFindsTheWeakWritesOfAFirstTable`. The simulation wrote only at `QUORUM`; with the weak levels, seed 20 of `alias_refresh` lost a row without the fix. `test_late_write_loses_to_a_weak_deletion_that_bypassed_the_alias` is the expected failure of the remaining case.
