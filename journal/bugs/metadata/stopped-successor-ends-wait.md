# A successor that was never admitted ended the wait of restarted voters

**Found by** the model that fixed [interrupted removals](failed-removal-forks-log.md), which left this case open.

**Symptom.** Two restarted voters, one of them rolled back, waited for the third. An empty node with its identity sent one join request and stopped. The two elected a leader, and an acknowledged keyspace was lost although its holder stayed a member.

**Cause.** The request ended the wait for good.

**Fix.** The admission is the first entry of the next leader, like a removal. While a voter has no leader, it keeps the requests of successors and replacements. Every 200 ms it probes their senders, drops those that do not answer,
fetches the address claims of a majority of the voters, checks the requests again, and plans one admission for all of them, since three of five voters can wait for two empty ones.
A vote request counts a member as removed if the candidate's first commit gives it a server id without a vote. A pending `remove-node` takes precedence. No format changes.

Keeping the command for 8 s without probes, as for a removal, was rejected: an election starts within 2 s, so the stopped successor would be admitted, and the change lost all the same.

**Cost.** Those probes and exchanges, only while there is no leader. If three of five voters wait for an empty one and a dead one, a removal of the dead one alone cannot be committed; `status` advises its replacement, as before.
If the longest log is on a voter of a build without this fix, the admission may have to wait for its upgrade.

**What remains.** A successor that stops within about 0.7 s before the election is admitted, like one that stops after it. A committed admission declares the member's disk lost, so it overwrites a change that only that disk has.
A voter that has lost only its `metadata` file asks to join under its own server id. No entry follows such a request, and the voter starts only with a quorum, so its request still ends the wait. Both cases need a second damaged disk beside the rolled-back one.
That voter could fetch the state from any member instead, and vote. This was not built: it could save an outdated state and restart with it, having forgotten table changes that it has confirmed.

**Tests.** `InterruptedRemovalTest.*Successor*`. For availability: `InterruptedAdmissionTest.*`, `FiveVoterForkTest.RestartedVotersAdmit*` and `JoinRequestDisplacesNoRemoval`.
Expected failures: `MetadataForkTest.KnownIssueVoter*` and `InterruptedRemovalTest.KnownIssueAdmitted*`.
