# Four nodes kept four voters

**Found by** an independent model that tested membership.

**Symptom.** A cluster that shrank from five nodes to four had four voters, which need a larger quorum than three and tolerate no more failures.

**Cause.** The leader removed only voters that had failed, left or were misplaced.

**Fix.** After the topology change, and while all voters are up, it removes the one whose datacenter and rack have the most.

**Test.** `VoterPolicyTest.FourOfFiveNodesKeepThreeVoters`.
