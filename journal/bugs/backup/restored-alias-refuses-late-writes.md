# A restored alias refused late writes

**Found by** an independent model that tested backups.

**Symptom.** For a backup from between the switch and the removal of the old table, the source applied a late write, and the restored cluster answered `Invalid`.

**Cause.** `CREATE ALIAS` took the old table for a newly added one, and replaced its bound.

**Fix.** The restore's [claim](../../design/restore-claims.md) marks the old table. `CREATE ALIAS` then keeps its saved bound, and `ALTER ALIAS` refuses to read it. It has all writes from before the backup, which are those that a late write is ordered against.
A review had proposed to omit the table. That is simpler, but leaves the refusal.

**Cost.** A snapshot's `schema.cql` cannot express the mark, so an alias from it still refuses late writes, as after the removal of its old table.

**Test.** `ClusterRestoreTest.AliasOrdersLateWritesButCannotRollBack`.
