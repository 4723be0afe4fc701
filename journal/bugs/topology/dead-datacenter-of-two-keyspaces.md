# A dead datacenter could not be removed if two keyspaces used it

**Found by** an independent model that tested membership changes.

**Symptom.** The first `ALTER KEYSPACE` waited for the dead nodes, the second was refused because they were unreachable, and `remove-node` was refused because
of the second keyspace.

**Cause.** Before it extended a transition, the proposer asked every node whether it can decode the entry.

**Fix.** It does not ask nodes that are down once the cluster has a feature level, which proves that they can.

**Cost.** None.

**Test.** `SharedTransitionTest.DeadDatacenterOfTwoKeyspacesIsRemoved`.
