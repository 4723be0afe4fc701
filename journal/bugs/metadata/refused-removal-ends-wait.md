# A refused removal ended the wait for the node

**Found by** an independent model that tested the operator's commands.

**Symptom.** Two restarted voters, one of them rolled back, waited for the third. After a refused `remove-node` or replacement they forked the metadata log, and a table was lost.
A moved node likewise stopped waiting for a peer of its earlier process.

**Cause.** The node was declared lost before the operation was validated, because the operation needs the nodes that wait.

**First fix.** Both operations were validated against the local metadata, and a removal released moved nodes only if enough nodes were up with them. The wait still ended in four cases:

- The cleanup of another topology change refused the operation.
- An entry that a voter had stored but not applied refused it.
- Too few voters were up to commit it. The released voter then verified the next one that started.
- A new node had the address of a sole replica, and was told to wait.

**Fix.** The next leader is one of the voters that answer, and commits its whole log. So each of them evaluates the removal at the end of its log, and the wait ends only if a majority answers and
none refuses. A voter evaluates a join request at the end of its log too, and stops waiting only if it would admit the node now. Without a leader, the error of the command and the `status` of the new node
give the voter's reason; they used to say only that there was no leader.

Ending the wait during a cleanup and repeating the removal afterwards was rejected: a cleanup can stall, and the command would then fail with the log already forked.

The check and the commit were still two steps. A [later fix](failed-removal-forks-log.md) made the removal the first entry of the next leader.

**Cost.** One more request to each voter and to each member that is down. If voters wait for a node that died during a cleanup, `recover-metadata-quorum` must precede its removal or replacement.

**Tests.** `MetadataForkTest.Refused*`, `MetadataForkTest.*ReleasesNo*`, `CleanupForkTest.*`, `ReusedAddressTest.RefusedRemovalReleasesNoMovedNode`. `test_removal_without_a_node_is_refused` covers an empty `--node`, which was not validated either.
