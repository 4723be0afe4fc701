# The fences of two gaining nodes failed a forwarded read

**Found by** `MembershipTest.MostVotersLeaveTogetherAndAreStoppedAtOnce`, after an unrelated change had shifted its timing.

**Symptom.** During a decommission without any fault, one read at `ONE` failed: both replicas' connections were "closed on request".

**Cause.** A source closes its connections to a node that starts to copy from it. The coordinator did so for both replicas of the key while the read waited for them.
A forwarded write is repeated when every replica was absent, but a read was not.

**Fix.** Reads are repeated in the same way. **Test.** The one above.
