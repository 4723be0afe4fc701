# Emptied seeds founded a second cluster

**Found by** an audit of the known issues, and reproduced by an independent model that followed its leads.

**Symptom.** With the defaults of `widecore server`, the only seed lost its disk and started while it was cut off. It founded a cluster and acknowledged `QUORUM` writes.
Both clusters still served after the partition.

**Cause.** Only the optional cluster id told such a start from the first one.

**Fix.** A cluster is founded only by the [command `found-cluster`](../../design/founding-command.md), except at the first start on a loopback address.

**Cost.** A new cluster across machines needs one more command.

**Tests.** `test_seeds_found_a_cluster_only_on_command`, `test_emptied_seed_with_default_settings_founds_a_cluster_only_on_command` and
`EmptySoleSeedTest.IsolatedSeedWaitsForAMember`.
