# A new cluster secret needed an outage

**Found by** a model that compared the documents with the requirements.

**Symptom.** A leaked secret could be replaced, and `internode_tls` changed, only by restarting all nodes at once.

**Cause.** A node accepted only the secret and the mode that it used itself.

**Fix.** `alternate_cluster_secret_file` and `internode_tls_optional` widen what a node accepts, and not what it offers. So there is no negotiation to
downgrade, and the protocol is unchanged. The steps are restarts and not reloads, because a restart also ends the connections that proved the old secret.

`cluster_secret_optional` does the same for the first secret, and for its removal. It is refused where it would leave a network address without any credential.

**Cost.** Three settings, and three rolling restarts.

**Tests.** `test_first_cluster_secret_is_added_one_node_at_a_time`, `test_cluster_secret_and_internode_tls_change_one_node_at_a_time`.
