# A suspended or removed node kept its clients

**Found by** two testers, with a read-only disk among five nodes, and with a paused node that returned during its removal.

**Symptom.** The first node failed every request with `Unavailable`. The second timed out 80 to 94 of 1,000 `QUORUM` writes of a new session. Both kept their CQL ports open.

**Cause.** Peers exchange no data with an inactive node, and a suspended one serves no reads itself. Nothing told its clients.

**Fix.** `ClusterService::install_metadata` sets the refusal reason `inactive_node` on each core, so requests get `IsBootstrapping` before any effect. That alone is not enough: some drivers do not retry it,
and the others keep sending to the node. So `CqlServer` also closes connections as in a drain, and accepts none, until the node is active again.

**Tests.** `test_node_with_a_read_only_disk_serves_or_refuses_connections`, `test_node_that_returns_during_its_removal_times_out_no_writes`.
