# A returning witness did not inherit the observation of a dead node

**Found by** an independent model that tested the core.

**Symptom.** Node 1 returned as node 3 died. Later node 2 died and node 3 returned with an intact disk. It waited for node 2, although node 1 had stayed up,
and all `QUORUM` reads failed. Version 0.2.0, which lacks the [continuous witness rule](absent-witness-verifies-disk.md), served.

**Causes.**

1. Node 1 had observed node 3 once, so it requested no handover. But node 3 died before it had saved that boot of node 1.
2. Node 2 had dropped node 1's backlog, and refuses the handover until it has repaired node 1. That node serves earlier, after its own pull.

**Fix of the first.** A witness also requests the handover of a down peer whose observations in this run span less than 2 s. It is then in the state of a
witness that started just after that peer died, except that it knows a later position, against which it also checks the disk.

**Rejected.** A handover for every down peer. An inherited observation verifies a disk that shows its holder as absent, and is discarded only by a further
observation. A witness that is cut off while that peer's process returns would verify an old copy of its disk. That is the known issue of a replica that
was cut off at the time of the copy, and it would extend from witnesses that have just started to all.

**Cost.** That known issue includes a witness that started up to about 3 s before the peer became unreachable.

**The second is open**, and no fix was implemented. A completed pull does not prove that node 1 has all of node 2's writes, since node 2 can drop more during it.
The replay response would have to carry the count of repair marks, and the handover request return it, which changes the protocol. The exposure lasts as long
as the repair: 3 to 8 s with 12 MB.

**Tests.** `WitnessAvailabilityTest.WitnessThatStartedJustBeforeACrash*` and `LongRunningWitnessInheritsNoObservation`.
`DroppedBacklogWitnessTest.KnownIssueWitnessInheritsNoObservationBeforeItsRepair` is the expected failure.
