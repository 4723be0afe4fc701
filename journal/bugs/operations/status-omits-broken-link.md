# The status of a stalled transition omitted the broken link

**Finder.** CI, in `BrokenLinkTest.TransitionNamesTheLinkCanBeCancelledAndResumesAfterHealing`, which remains the test.

**Symptom.** A broken link stalled a decrease of the replication factor, and `status` at times named only a reachable peer.

**Cause.** Each retry compares with all peers in order, and the description of the running comparison replaced the last error.

**Fix.** The status includes the last failure until that activity succeeds. Only the text changes.
