# A refused removal ended the wait for the node

**Found by** an independent model that tested the operator's commands.

**Symptom.** Two restarted voters, one of them rolled back, waited for the third. After a refused `remove-node` or replacement they forked the metadata log, and a table was lost.
A moved node likewise stopped waiting for a peer of its earlier process.

**Cause.** The node was declared lost before the operation was validated, because the operation needs the nodes that wait.

**Fix.** Both operations are first validated against the local metadata. A removal releases moved nodes only if enough nodes are up with them.

**What remains.** The log can still refuse what the local metadata allows. A removal that is refused because of another topology change also ends the voters' wait, since that change needs their quorum to end.

**Cost.** One more request to each member that is down.

**Tests.** `MetadataForkTest.Refused*`, `ReusedAddressTest.RefusedRemovalReleasesNoMovedNode`. `test_removal_without_a_node_is_refused` covers an empty `--node`, which was not validated either.
