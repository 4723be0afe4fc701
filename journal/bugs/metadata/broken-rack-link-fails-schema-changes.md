# A broken link between two racks failed schema changes

**Found by** a model that tested a cluster of 40 nodes.

**Symptom.** The leader's rack could not reach a second one. A quarter of the statements through that rack failed, and the others took 2 to 8 s.

**Cause.** Every call to the leader repeated the direct timeouts, and then drew one random relay, often from its own rack.

**Fix.** `LogClient` probes all routes through a relay concurrently, and keeps the one that answered until it fails. The probes are barriers, so a proposal is still sent on one route at a time.

**Cost.** A node's first call after the fault still waits for the direct timeouts. It keeps the extra hop after the link has returned.

**Test.** `LogClientTest.SchemaChangesUseOneRelayWhileTheLeadersRackIsUnreachable`.
