# A joining node refused old timestamps

**Found by** the fault campaign, once: six nodes joined while a datacenter was cut off, and three increments failed.

**Symptom.** `timestamp ... is older than purge_margin_s, and the restarted replica has not yet read the table's timestamp floor`, from a node that had never run before.
A counter's totals carry the timestamp of their group, so an increment of an older counter is such a write.

**Cause.** Every process distrusted its floors until it had verified its disk or reached the metadata leader. A new node is a replica for writes from its admission on, and
its first round of verification waits for the unreachable peers.

**Fix.** The process that is admitted as a new node trusts its floors. The check exists because an earlier process may have confirmed floors that an old disk lacks,
and this node has had none. A node that restarts during its join, or takes over a member with an empty disk, still refuses.

**Wrong guess.** The first test wrote 20 s after the cut, and passed without the fix: the refusals end with the first round of verification.

**Test.** `JoiningFloorTest.NewNodeWithoutAMetadataLeaderAcceptsOldTimestamps`, which fails with the campaign's error without the fix.
