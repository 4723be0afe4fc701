# A stalled topology change stopped all repairs

**Found by** a model that read the documents, and shown in the simulation.

**Symptom.** While a join waited for a broken link, `repair` failed for all ranges with "a topology change is in progress", and so did the automatic repair.

**Cause.** A repair of all tables runs inside a purge round, which replicas refuse during a transition. A repair of one table has no round, and already worked.

**Fix.** During a transition, a repair runs without the round.

**Cost.** The automatic repair can now run beside the copies of a transition. Such a repair advances no purge horizon.

**What remains.** The transition still waits: [topology-changes.md](../../design/topology-changes.md) has the rejected ways around a broken link and around a down node that gives up a range, and a full
disk cannot store the writes that the handover must deliver. Purging waits with it. Rounds for the ranges that do not move were not attempted: each round also settles the logged batches of the whole cluster,
and nothing shows yet that this finds every record while the replicas of the batch log change. `cancel-topology-change` ends both waits.

A repair still fails for the ranges that are being copied (`MembershipTest.KnownIssueRepairFailsForRangesThatAreBeingCopied`).

**Tests.** `StalledJoinTest.RepairProceeds`. The other cases of `StalledJoinTest` are expected failures.
