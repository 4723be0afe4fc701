# `DROP KEYSPACE` left batches partial in another keyspace

**Found by** an independent model that tested the core under faults.

**Symptom.** Batches over two keyspaces timed out beside two dead nodes, and the more replicated keyspace was dropped. 8 and 13 of 60 batches stayed partial in the other.

**Cause.** The coordinator had stored only the first row of the record. The replay applied parts from that row, and the drop then removed it.

**Fix.** A replay applies the parts of a keyspace only once that keyspace's log has the record. All rows of a record have one bucket and position, so the copy is idempotent, and the replay deletes all of them, the first one last.
A node that sees a log disappear reads the other logs from their start, because the copies have old positions. Completing the batches in `DROP KEYSPACE` was rejected: it would be refused whenever any range of another keyspace is down.

**Cost.** One more write for each further keyspace of a replayed batch. Its parts wait while their keyspace's bucket has no quorum. Since a [later fix](../backup/undone-keyspace-drop-loses-record.md), all parts do.

**Tests.** `BatchPurgeTest.DropOfAKeyspaceLeavesTheOtherPartsWhole`.
