# A cancelled removal had already ended the waits for the node

**Found by** an independent model that tested removals.

**Symptom.** Two of three nodes restarted, one of them rolled back, and waited for the third. Its replacement started and was cancelled. All `QUORUM` reads missed the rolled-back writes until the third returned.
If the rollback had also undone a schema change, that was lost, and the third node exited with a diverged log.

**Cause.** The verifications of the disk and of the Raft state both stop waiting for a node when its removal starts. Neither was repeated.

**Fix.** A span that is verified only because a replica is being removed is *provisionally verified*. It is served, but saved as unverified, so a restart beside a continuous witness does not verify it.
A cancellation restricts it again and resumes the verification. The end of the removal verifies it. No format changes.

**Cost.** After the cancellation, these spans wait for the node, its next removal or `accept-data-loss`, as they did before the removal.

**What remains.** A cancellation does not undo two effects that a completed removal would have too.

| Effect | Attempt | Outcome |
|---|---|---|
| Reads during the removal miss the writes. A node that is querying a witness restricts its spans only after that query, which can take seconds | Keep the spans unverified until the removal ends | Undone. Reads failed as intended, but no replacement ended: an unverified replica is no source of a copy, and confirms no stage. Client reads and streams share one check of the recovery gate |
| The log forks | Let no removal end the wait of the voters | Undone. No dead voter could be removed or replaced after a restart of the others, even with intact disks, and `recover-metadata-quorum` loses the same change |

The start of a removal is itself an entry. It takes the index of the lost one, and the voters cannot tell a rolled-back disk from an intact one without the missing node. Refusing the cancellation was rejected:
the entry is overwritten by then, and with intact logs a cancellation can be the only way to [keep a write](../recovery/rebuild-during-cancelled-removal.md).

Unlike an [interrupted operation](stopped-successor-ends-wait.md), this one is committed, so no rule about first entries covers it. Nor can the returning node propose its lost entries again:
the new log may have given their table and column ids to other objects, which have rows by then.

**Tests.** `RollbackDuringRemovalTest.*`. Its `KnownIssue*` and `InterruptedRemovalTest.KnownIssueCancellation*` are expected failures.
