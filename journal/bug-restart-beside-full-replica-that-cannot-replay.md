# Two restarted replicas wait for a full one (open)

**Found by** the whole-cluster simulation: seed 13002 of 25,000, at `239f5c2`.

**Symptom.** Of three nodes, one has no free byte, and the other two restart together. For the 30 s of the check they serve no `QUORUM` read, and log that the full replica "cannot replay". No data is lost.

**Cause.** Not traced. Neither restarted node has observed the other, so the full one is their only witness. It later drops its backlog for both, so this may be the case of `FailedDiskTest.KnownIssue*`.

No fix has been tried, and there is no directed test. Any change to the source gives the seed another execution.
