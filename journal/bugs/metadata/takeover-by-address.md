# A new node took the identity of a member by its address

**Found by** a review of the documents, and shown by an independent model that tested recovery.

**Symptom.** Without `host_id`, a new node got the address of a stopped member and became that member. In a keyspace with one replica it acknowledged
writes at `ALL`. The intact member was refused as a copy, and either its rows or the new writes were lost.

**Cause.** An address does not tell a member that has lost its disk from a new node.

**Fix.** The leader admits such a node as the member only if each of the member's ranges has another replica. Otherwise the node waits: for the member to start
elsewhere, after which it joins as a new member, or for `accept-data-loss`, which those ranges needed anyway.

Requiring `host_id` for every takeover was rejected, because the documented replacement of a disk would stop working. With other replicas, a mistaken
takeover is the loss of one disk, which the guarantees cover. No node can detect the mistake: the new node has the same disk, settings and address as the member after a lost disk,
and the stopped member sends nothing in either run.

**Cost.** Without `host_id`, a node with an unreplicated table rebuilds its other tables only after that command.

**Tests.** `TakeoverTest.NewNodeAtTheAddressOfASoleReplicaLeavesItsIdentityAlone`, `test_empty_node_replaces_a_sole_replica_only_on_command`.
`IndistinguishableStartTest.NewNodeWithoutAHostIdBecomesTheMemberAtItsAddress` shows the takeover of a member whose ranges all have other replicas.
