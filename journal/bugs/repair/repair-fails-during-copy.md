# `repair` failed for ranges that were being copied

**Found by** a run of `repair` during a join; it was a known issue.

**Symptom.** "a replica is copying tokens", for as long as the copy lasted.

**Cause.** The repair included the gaining node, which has only a part of the range.

**Fix.** Until the handover, it covers the current replicas. A repaired row is a write to the joint replicas, so the gaining node gets it even after it has copied that span.
The repair with one peer, which clears a repair mark, still refuses a gaining node.

**Test.** `MembershipTest.RepairCoversRangesThatAreBeingCopied`.
