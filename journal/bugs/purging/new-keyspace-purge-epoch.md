# Copies of a new keyspace's rows were refused

Found by an independent model that recorded requests under faults.

A keyspace with other replicas than the earlier ones got its first table after a purge round. Its read repairs failed until the next round, which needs all
replicas, so 5% to 9% of `QUORUM` reads failed beside a dead node. After a dropped backlog, the automatic repair and the round waited for each other.

A round raises its epoch only on the replicas of existing tables, but its fence applied to all tables. The fence now records the round's table id limit, and
later tables, of which nothing is purged, are exempt. A round fails if a newer keyspace has a replica outside it. The horizon's own limit was not enough:
one replica can have the horizon while another has only the fence.

The exemption starts once all nodes are upgraded. Cost: the repair of one range is repeated if such a keyspace is created during it.
Test: `NewKeyspaceTest.ReadRepairNeedsNoEpochOfAnEarlierRound`.
