# Writes at ONE were discarded after a missed DROP and CREATE

**Found by** an independent check, after which the documents excused it, and again by an independent model that tested recovery.

**Symptom.** An isolated node acknowledged 300 writes at `LOCAL_ONE` after a table or column had been dropped and created again. All were lost.

**Cause.** It wrote to the old id. Both statements needed only a replica in every quorum.

**Fix.** The creation of a dropped keyspace, table or column is not proposed until every former replica has saved the `DROP` or is removed. The `DROP`
itself and writes at `ONE` stay available. The check follows the log's barrier, so it also sees a concurrent `DROP` from another node.

**Cost.** A name cannot be reused while a replica that missed its `DROP` is down.

**Tests.** `MissedRemovalLevelTest.WriteReachesARecreatedTable` and `WriteReachesAColumnThatWasAddedAgain`.

**Columns that 0.2.0 dropped.** That version's pending removals lack the column's name, so adding the column again waited only for quorums. Below feature level 2,
any pending removal of the table now counts for a name that is in the table's type history. Test: `test_column_dropped_before_the_upgrade_needs_all_replicas_to_be_added`.
