# A dropped role read and deleted through a paused or cut-off node

**Found by** an independent model that tested roles, TLS and bad input.

**Symptom.** `DROP ROLE` succeeded while one node was paused. When that node resumed, 50 of 50 `QUORUM` reads of the role returned a row that was
written after the drop. Through a node that had been cut off for 20 s, the role logged in, ran an admin command and deleted 50 rows at `ONE`.

**Cause.** Each node authorizes with its own metadata, and the statement waited only for the nodes that were up.

**Fix.** A revocation is committed first, and then succeeds only when every member has saved it. That covers `REVOKE`, `DROP ROLE`, a password,
`LOGIN = false` and `SUPERUSER = false`. A repetition waits too, even if the role no longer exists. Otherwise the second attempt would report the success that the first could not.

| Option | Verdict |
|---|---|
| Refuse the statement while a node is down | Rejected: the live nodes would keep serving the role |
| Authorization leases | Rejected: logins and requests would need the metadata quorum |
| Replicas refuse coordinators whose metadata precedes a revocation | Not built. It misses requests at `ONE`, logins and admin commands, so the wait is needed anyway. With the wait, it only narrows what a node can do that the error has already named |

**Cost.** Beside a dead node a revocation fails after 8 s, until that node returns or is removed, although the live nodes enforce it. Data requests pay nothing.

**Test.** `RepeatedStatementTest.RevocationSucceedsOnlyOnceEveryNodeHasIt`. `MissedRemovalTest.DroppedRoleChangesNothingThroughAnIsolatedNode` now expects the timeout of its `DROP ROLE`.
