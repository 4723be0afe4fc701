# A dropped superuser created itself again

**Found by** an independent model that tested limits and security.

**Symptom.** After `DROP ROLE` had succeeded, the role sent `CREATE ROLE` and `DROP TABLE` to an isolated node. Both took effect when the network healed.

**Cause.** The statement was authorized once, with the node's outdated schema, and then waited for the metadata log.

**Fix.** It is authorized again after the log's barrier, just before each proposal. Only a revocation that commits after the statement started can still
overlap it. Putting the role into the log entry would have changed the meaning of an existing entry type. The fix has no measurable cost.

**Test.** `MissedRemovalTest.DroppedRoleChangesNothingThroughAnIsolatedNode`.
