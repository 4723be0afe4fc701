# A node that missed an ALTER used the old definition at QUORUM

**Found by** independent models that tested replication and clients.

**Symptom.** A node was paused during `ALTER TABLE ... WITH default_time_to_live = 0`. It then acknowledged 50 of 50 `QUORUM` inserts that
expired on all replicas. After a missed `RENAME` it overwrote another field or exchanged two clustering columns, and after a missed
`ALTER TYPE ... ADD` it returned keys and set elements without their new field.

**Cause.** The replicas' gate and the statement's barrier each had their own list of dangerous changes, and both had only drops.

**Fix.** `classify_table_change` is the one list, of the changes that are harmless; the gate and the barrier fence all others. Fencing alone
was not enough, because a refused write was converted and sent again with the old TTL. Now [no write is logged without a lease](../replication/stale-write-spreads.md),
and the error of a refused write says which of three cases holds:

| The write | Then |
|---|---|
| Is stored nowhere | Its statement is evaluated again. |
| Had a lease, so it started before the change took effect | It is converted, and keeps its meaning. |
| May be stored, without a known lease: a hedged forward, or a batch with another table | It is converted if its meaning is unchanged, and fails otherwise. |

**Cost.** Adding a column or field needs a replica in every quorum, as a `DROP` does, so it times out beside a dead datacenter. A restarted
replica makes every coordinator with an older epoch fetch it.

**Isolated nodes.** An isolated replica acknowledged writes at `ONE` with the old default TTL or names after the `ALTER` had succeeded.
[No fence can reach it](../../design/metadata-fence.md#writes-below-a-quorum), so `RENAME` and `default_time_to_live` now succeed only when all replicas have saved them, and are refused
while one is down. The old name of an unconfirmed `RENAME` counts as dropped. Tests: `MissedRemovalTest.DefaultTtlDoesNotChangeBesideAnIsolatedNode`,
`RedefinitionOfWritesIsRefusedWhileAReplicaIsDown` and `OldNameOfAnUnconfirmedRenameIsNotCreatedAgain`.

**Tests.** `MissedRemovalLevelTest.WriteDoesNotGetARemovedDefaultTtl`, `WriteGetsANewDefaultTtl` and `WriteFollowsAFieldNameToAnotherField`,
`MissedRemovalTest.ReadKnowsAnAddedField` and its neighbours, and the default TTLs of the simulation's `table_change`.

**Unlogged batches.** Without any fault, a batch over two tables failed while one of them was redefined, as in the table's last row. If each table has all of its
mutations or none, the batch is now evaluated again without the former. Tests: `MissedRemovalTest.AlterWithoutAFaultFailsNoUnloggedBatchOfTwoTables` and
`UnloggedBatchGetsANewDefaultTtlAndAppendsToAnUnchangedTableOnce`.

**Prepared batches** still failed then: the change invalidated their statements, and after Unprepared the client would repeat the applied part too. A prepared write now keeps
its text, and the node prepares it again before it evaluates the remainder. That equals a `PREPARE` by another client, so the id still guards the types of the values. It happens only for a batch that is
applied in part; all other requests get Unprepared as before. The text counts towards the statement cache. Tests: `PreparedBatchAlterTest.*`.

**Open.** If the remainder names a renamed column, it is invalid, and the applied part cannot be undone. The batch also fails if the outcome of a refused part is unknown.
`PreparedBatchAlterTest.KnownIssueBatchThatNamesARenamedColumnIsAppliedInPart` is an expected failure.

An independent model that tested recent fixes found another case: a Node.js batch that binds a user type which was once altered. 10 of 33,500 such batches failed during 190 changes
of `default_time_to_live`, and none of 26,000 on 0.2.0. The marker digest includes the table's version, so `MarkerRefresh` answers Unprepared to the remainder.
No fix was tried: that check prevents the loss of a renamed field, and an exception to it needs its own review.
`PreparedBatchAlterTest.KnownIssueNodejsBatchWithAnAlteredTypeIsAppliedInPart` is an expected failure.
