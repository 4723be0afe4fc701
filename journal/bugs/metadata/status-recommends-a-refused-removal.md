# The status of a waiting voter recommended a removal that was refused

**Found by** an independent model that tested recent fixes.

**Symptom.** Three of five voters restarted beside a dead one and an empty one. `status` recommended the removal of the dead one, which needed the empty one, whose admission waited for the voters.
Beside two dead voters it recommended the removal of both, although they were a quorum of a range.

**Cause.** `format_voter_wait_advice` ignored empty nodes and the removal's checks of ranges.

**Fix.** Beside an empty node, it recommends a replacement, and names that node for `--lost-nodes`. For several dead voters, it states the condition of the removal, but does not evaluate it.
Only a voter that has received the empty node's join request knows of it. The [wait itself](removal-of-one-of-two-voters.md) is intended.

**Tests.** `FiveVoterForkTest.StatusRecommendsNoRemovalBesideAnEmptyVoter` and `FiveVoterForkTest.RemovalOfBothDeadVotersEndsTheWaitOfTheOthers`.
