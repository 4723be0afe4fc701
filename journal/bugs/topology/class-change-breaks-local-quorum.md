# A new replication class changed the meaning of LOCAL_QUORUM

**Found by** a model's reading of the code. The simulator showed that the statement was accepted; the stale read follows from the quorum sizes, and was not run.

**Cause.** A change of class that keeps the replicas needs no transition. With three replicas in each of two datacenters, `LOCAL_QUORUM` is any four under `SimpleStrategy` and two local ones under
`NetworkTopologyStrategy`. Those sets can be disjoint, in both directions.

**Fix.** The proposer refuses the change unless the quorums always intersect, as they do in one datacenter or with two replicas in each of two. Log entries keep their meaning.

**Rejected.** A transition: the planner cannot join the quorum groups of [two classes](class-change-during-transition.md).

**Cost.** Such a keyspace keeps its class, like any other whose replicas would move with it.

**Test.** `RemovalBarrierTest.ClassChangeIsRefusedIfOldAndNewLocalQuorumsCanBeDisjoint`.

**A gap,** found with real processes by an independent model that tested the fix. The check used the nominal factors. A factor above a datacenter's node count passed it, and a second statement
lowered that factor without a transition; `LOCAL_QUORUM` reads then missed writes. The check now clamps both factors to the replica counts.
Test: `RemovalBarrierTest.ClassChangeIsRefusedDespiteAFactorAboveTheNodeCount`.
