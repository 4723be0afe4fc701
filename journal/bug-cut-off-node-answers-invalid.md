# A cut-off node failed requests for a new table as Invalid

**Found by** an independent model that tested drivers.

**Symptom.** A table was created while one of three nodes had lost its peers but not its clients. 435 of 1,009 writes failed with `table does not exist`.

**Cause.** The node compiled against its old schema, and no client retries Invalid.

**Fix.** While most nodes are down for it, a node answers such compilation errors with Unavailable. The C++ client avoids a core that refuses a repeated `PREPARE`.
Retrying Invalid in the client was rejected: it would lead from a node with the new schema to one with the old.

**Cost.** A statement that really is invalid also gets Unavailable there, with the original message. Until the node has marked its peers down, and in an even split, it still answers Invalid.

**Tests.** `ClientAvailabilityTest.UsesATableThatAnIsolatedNodeLacks`.
