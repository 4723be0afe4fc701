# A removal that failed after its check forked the metadata log

**Found by** a model's reading of the [previous fix](refused-removal-ends-wait.md).

**Symptom.** Two restarted voters, one of them rolled back, waited for the third. Its removal passed the check, and then timed out or was refused for a concurrent `CREATE TABLE`; or its replacement
stopped after one request. The two elected a leader, and an acknowledged keyspace was lost although its holder stayed a member.

**Cause.** The wait ended for good before the election, and the removal was proposed after it. One released voter also verified the other.

**Fix.** No request ends the wait. The removal, or the admission of the replacement, goes to each voter as an encoded command. A voter that is elected within 8 s appends it
instead of the empty first entry of its term. A vote request names the nodes that the candidate's log and that command remove. A waiting voter votes only if it would not wait without those nodes, and
verifies no other voter. So the first commit after such a vote includes the removal, and that commit ends the wait. A voter discards the command when it hears from a leader or sees the node up.

Votes raise the version of the Raft state, which could hide a rollback. So the witnesses' versions are compared with the version at the start. A waiting voter sends only to nodes
that have answered, and ignores the versions in their later answers.

| Attempt | Outcome |
|---|---|
| Resume the wait after a timeout | Rejected: the empty first entry has already replaced the acknowledged one |
| Propose the removal directly after the empty entry | Rejected: a follower can store only the empty one, and then be elected |
| Use the versions of all answers | After a split vote, intact voters considered themselves rolled back |
| Vote only with a command of one's own | If only one voter had stored the removal, its log refused a repetition, and the other never voted. A vote request now starts a waiting server too |

**Cost.** `RaftMessage` and `LostNodesRequest` each have an appended field; no stored format changes. A removal that passes its check but finds no leader reports an unknown outcome
instead of Unavailable, since a voter may still commit it.

Later fixes extended this to [empty successors](stopped-successor-ends-wait.md) and to [moved nodes](interrupted-removal-ends-fence.md).

**Tests.** `InterruptedRemovalTest.*`, `InterruptedElectionTest.*`, `FiveVoterForkTest.RemovalOfBothDeadVotersEndsTheWaitOfTheOthers`.
