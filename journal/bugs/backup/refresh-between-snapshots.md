# `check-restore` overlooked a refresh between two snapshots

**Found by** an independent model that tested the operator's tools.

**Symptom.** Four nodes took their snapshots before the load and the switch of a refresh, and the fifth afterwards. With its `schema.cql`, the restored alias lacked 78 of 200 rows.
If the old table was removed in between, the first `schema.cql` gave an alias with half of each later logged batch. Both restores were `complete`.

**Cause.** Each `schema.cql` has the aliases of its own start, and nothing compared them.

**Fix.** A receipt records the role of each source table in its alias. A table that an alias reads is `incomplete` if it became the read table between the snapshots, or
if it left the alias beside logged batches. The message names the other table to use; no data needs restoring again.

**Limit.** The cluster does not know when a load ends. If both the switch and the removal lie between the snapshots, and the keyspace has logged batches, neither table is `complete`.
A `DROP ALIAS` counts as a removal.

**Tests.** `AliasBetweenSnapshotsTest.*`.
