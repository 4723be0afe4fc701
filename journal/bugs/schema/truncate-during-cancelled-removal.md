# A TRUNCATE ignored a replica whose removal was then cancelled

**Found by** an independent model that recorded clients' requests under faults.

**Symptom.** The only replica of a datacenter was cut off. `TRUNCATE` succeeded during its removal, which was then cancelled. The node acknowledged 32 writes at
`LOCAL_QUORUM`, and reads at `ALL` later found none. `DROP` with `CREATE`, and a new `default_time_to_live`, lost writes too. 0.2.0 has the bug.

**Cause.** `RemovalBarrier` and `FailureDetector::get_min_change_count` skipped a node from the start of its removal or replacement, which is final only at the cleanup.

**Fix.** They count it until the cleanup, like any replica that is down. Their errors say that it counts until then. A transition uses no held table, so it ends regardless.

**Rejected.** Refusing the cancellation instead: a proposer's check races with the schema statement, and a rule of the log would change the meaning of its entry.
A cancellation may also be the only way to [keep a write](../recovery/rebuild-during-cancelled-removal.md).

**Cost.** A schema statement that needs a dead replica fails until its ranges have moved, rather than until the removal starts.

**Tests.** `CancelledRemovalTest.*`.
