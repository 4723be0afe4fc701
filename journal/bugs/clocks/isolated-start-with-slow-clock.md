# A node that started isolated dated writes by a slow clock

**Found by** a review of the [clock comparison](write-from-wrong-clock.md).

**Symptom.** A node restarted an hour slow and reached no peer. It acknowledged a write at `ONE` with a TTL of 30 minutes, which had expired once the clock was corrected.

**Cause.** Without any peer's reading, the check of the local clock passed. In a cluster of more than five, an isolated node could also discard its last readings,
because the selection of peers changes while it marks them down. That second path is from reading, and has no test.

**Fix.** A member of a cluster dates no write until this process has read one peer's clock, or until `accept-data-loss`. The first witness that answers is measured at once, so
a node that reports itself recovered does not wait for the periodic measurement. Old readings are discarded only when there is a new one.

**Rejected.** Comparing with the saved time: a clock that resumes from it after an hour's outage equals a correct one after a quick restart. Refusing only
in unverified ranges: a range with one replica is always verified.

**Cost.** A node that restarts alone refuses writes at `ANY` and `ONE`, also to tables with one replica. `status` then says that it waits for a peer's clock.

**Tests.** `WrongClockTest.*StartsIsolated*`.

## Two nodes that confirm each other

**Found by** a model's reading of the code, and reproduced in the simulator: two of five nodes started an hour slow behind a partition, and each accepted the other's clock.

**Fix.** A clock is verified once it agrees with a majority of the compared members, or with a peer whose clock is verified. The second case keeps rolling restarts working beside a dead datacenter.
A reading says whether its clock is verified; that of an earlier release counts as verified.

**Cost.** If at most half of the nodes start and reach no running one, they refuse writes until more start, or until `accept-data-loss` on one of them.

**Still open.** That includes a datacenter with all replicas of a keyspace, which now fails `check-ready` meanwhile; an independent model that tested this fix found it.
Its nodes cannot distinguish a run with correct clocks from one in which they share a slow time server while the other half runs behind a partition. In the second, their writes would lose to earlier ones.
Saving the kernel's boot id with the clock's offset would not help a restart without a reboot: both are also unchanged on virtual machines that were suspended for an hour.

**Tests.** `MinorityClockTest.*`, whose `KnownIssue` test is an expected failure.
