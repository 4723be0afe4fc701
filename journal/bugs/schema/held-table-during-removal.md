# A table stayed held during the removal of its dead replica

**Found by** an independent model that tested removals. It is a cost of [an earlier fix](truncate-during-cancelled-removal.md).

**Symptom.** The only replica of a datacenter died during a `TRUNCATE`. Requests in all datacenters failed until its removal had copied all data, with an error that advised removing it.

**Cause.** A node counts in the quorums that must save the change until its removal is final.

**Fix.** Only the error, `status` and the manual change: they say that the removal must end.

**Why the hold stays.** Releasing at the start of the removal was the behavior before that fix. The replica may only be cut off, and forms a `LOCAL_QUORUM` alone. It then acknowledges writes after other
clients have seen the truncation, and after a cancellation it applies the truncation and discards them.

**Test.** `RemovalBarrierTest.KnownIssueTableIsHeldUntilTheRemovalOfItsReplicaEnds` is an expected failure.
