# `execute_lookups` kept using a cut-off node

**Found by** an independent model that tested clients.

**Symptom.** While one of three nodes had lost its peers but not the client, a third of the calls returned `unavailable` for all keys.

**Cause.** With partial results, that node answers with a success that omits every key. The session neither retried it nor avoided the node.

**Fix.** The unavailable keys are sent again, to a replica of the first of them that has not answered yet, for at most three more executions within the deadline. Replicas span racks, so this also leaves a
cut-off rack, which a random node might not. A core is avoided only after another node has read one of its unavailable keys.

Not chosen: repeating the whole query, and avoiding every node that omits a key. While one range has no quorum, that would triple the load of all bids and move all reads to cold replicas.

**Tests.** `ClientLookupTest.CutOffNodeFailsNoKey`, and `KeysWithoutAQuorumFailAtOnceAndAlone` for the cost.
