# Two faults of a witness's disk keep a restarted peer from serving

**Found by** an independent model that tested recovery.

**Symptom.** A restarted node stayed unready for as long as the disk of a witness with dropped writes stalled, or a segment of a witness's backlog,
other than the first, failed to open. Nothing was lost.

**Cause**, from reading the code. In the first case the replay is complete, so the witness reports no failure, and `pull_dropped_writes` retries without a limit.
In the second, the node waits for the replay, as for any [unreadable log](witness-cannot-read-log.md).

**Open.** 655d89e0 covered only a replay whose reads block or keep failing, and that part of it was undone. No further fix was attempted.

**Test.** `BlockedStartTest.KnownIssuePullWaitsForAStalledDisk`, an expected failure. The second case has none: the simulated disk cannot fail the `open` of one file.
