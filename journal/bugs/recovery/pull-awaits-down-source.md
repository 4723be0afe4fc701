# A restarted node waited for an unreachable source of dropped writes

**Found by** an independent model that tested the core.

**Symptom.** A node's backlog was dropped. It rebooted, and one source froze during the pull. `QUORUM` reads failed for 15 to 23 s, although the
source was marked down after about 3.5 s. Behind a broken link the source stayed up, and the node served no range until the link healed.

**Cause.** A pending pull blocks all reads. `DiskVerifier::pull_dropped_writes` checked whether the source was up only between attempts, and repeated them for ever after link failures.

**Fix.** The pull fails as soon as its source is down, or when a request after a failed attempt gets no answer. An attempt cannot be cancelled, so it continues, and the next pull joins it.

**Why no write is missed.** A failed pull is an existing event: its witness stops counting, and `covers_span` decides from the others. An attempt that is joined began after a replay of
the same witness in this process, and would have counted before too. After `accept-data-loss` a link failure does not end the pull, because no round would repeat it.

**Still open.** With three replicas the source is a required witness. That wait is intended while it is down. Behind a broken link, a relay would need a repair from the source before
the pull from the relay, and nothing reports that order. It was not built.

**Tests.** `RedundantPullSourceTest.*`, `DroppedBacklogWitnessTest.RequiredSource*`, and the expected failure `DroppedBacklogWitnessTest.KnownIssue*`.
