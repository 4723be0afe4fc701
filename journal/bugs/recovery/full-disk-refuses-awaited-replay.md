# A full node that had missed a write served no reads after a reboot

**Found by** a simulated test, which was an expected failure.

**Symptom.** A node with a full disk served reads until it rebooted, and then none until space was freed.

**Cause.** Its verification needs the replays of its witnesses, and a full disk refused them.

**Fix.** While the disk is unverified, replays of ranges that it does not serve may use the reserve: one log segment for each core and start, and nothing below the threshold of merges.
The verification is unchanged, and a replay is still acknowledged only after its sync.

**Rejected on paper.** Treating them as essential read repairs: those have no limit above that threshold, so a large backlog would stop the merges that free space.
Serving without the replay: the node may have acknowledged such a write before a rollback.

**Cost.** Each restart of a full node can take one segment per core from the space for merges.

**Still open.** A node that has missed more, has no reserve left, or needs a pull waits for space.

**Tests.** `FullDiskReplayTest.*`. `WitnessTest.FullNodeThatMissedAWriteServesAfterARestart` is the expected failure.
