# Two restarted replicas wait for a full one (open)

**Found by** the whole-cluster simulation: seed 13002 of 25,000, at `239f5c2`.

**Symptom.** Of three nodes, one has no free byte, and the other two restart together. They serve no `QUORUM` read until it has space again, and log that it "cannot replay". No data is lost.

**Cause.** The disk filled between two checks of its free space. The commit log refuses records only once it has failed to create a spare segment, and by then it had accepted a batch of 136 KB that did not fit its
last segment. An accepted record cannot fail, so that batch waits for space. A witness syncs its accepted writes before it answers a fence, so this one counted as stalled, and thus as down.
Neither restarted node had observed the other. The backlog that the full node dropped later played no part.

It takes a log queue that exceeds a segment: under 256 MiB of storage memory per core, or writes of megabytes.

**Attempt.** The log kept two spare segments, and started a batch only if one was left after the queued batches. Every accepted record was then synced on a full disk. Both variants were undone:

| Variant | Outcome |
|---|---|
| Two spare segments | With little memory the queue shrank from four segments to one or two. A replica with a stalling disk missed 101 writes of `DegradedReplicaTest.BulkLoadWaitsForAReplicaWhoseWritesStall` |
| Two more than the queue holds | That test passed, and three others failed, one through [another bug](../core-count/emptied-retired-store.md). Seven segments per core exceed the margin of the space check for a new core count, and a node that started on a full disk needs more space before it accepts writes |

Neither covers a copy-on-write disk, a record larger than a segment, or the start of an erasure.

**Rejected.** Answering the fence without the sync. The witness can coordinate a `QUORUM` write that the other two acknowledge while its own copy waits. If one of them dies and the other returns with its disk of a
second earlier, the witness would verify that disk without replaying the write. It would have to answer as a witness that is not continuous, and be asked again after the sync, which needs a new message.

**Test.** `FailedDiskTest.KnownIssueUnsyncedWritesOnAFullDiskStopAJointRestartOfOthers`, an expected failure. `FullNodeThatHasSyncedItsWritesDoesNotStopAJointRestartOfOthers` differs only in the size of the burst.
