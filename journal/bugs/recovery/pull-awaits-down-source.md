# A restarted node waits for a frozen source of dropped writes

**Found by** an independent model that tested the core. It is open.

**Symptom.** A node's backlog was dropped. It restarted, and one source froze or was cut off during the pull. `QUORUM` reads failed for 15 to 23 s, although the
source was marked down after about 3.5 s.

**Cause.** `DiskVerifier::pull_dropped_writes` checks whether the source is up only between attempts, so a running attempt lasts until its requests time out.

**No fix was implemented.** A pull cannot be cancelled. The verifier could stop waiting for it once the source is down, and treat it as failed. It would then
have to rejoin that pull if the source returns, because abandoned pulls hold the two permits for repair steps of each core.

**Test.** `DroppedBacklogWitnessTest.KnownIssuePullIsAwaitedAfterItsSourceIsDown` is the expected failure.
