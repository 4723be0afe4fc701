# An uncommitted removal cannot be repeated beside a moved node

**Found by** an independent model that tested restarts of voters.

**Symptom.** A moved node was killed as it saved the log entry that removes a dead voter. After its restart it waited, the log had no leader, and each repetition
of `remove-node` failed because the moved node "is down, and is needed". `accept-data-loss` on the moved node ended it. It is a regression of 3857b607.

**Cause**, from reading the code. `check_removal` evaluates the end of the log, which already has the removal, and refuses. `release_starting_nodes` then
does not tell the moved node, which has forgotten the request.

**Open.** No fix was attempted. One could accept a removal that the log already has, or derive `dead_nodes_` from the log at the start.

**Test.** `BlockedStartTest.KnownIssueUncommittedRemovalCannotBeRepeatedBesideAMovedNode`, an expected failure.
