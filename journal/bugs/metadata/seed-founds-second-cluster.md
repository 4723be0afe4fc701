# A sole seed founded a second cluster

**Found by** a review of the documents, and shown by an independent model that tested recovery.

**Symptom.** The only seed restarted with an empty disk and became ready in a cluster of its own, so that each side missed the other's `QUORUM` writes.
If only its metadata was missing, a new table returned the rows of an old one with the same id.

**Cause.** The decision to found looked only at the other seeds, and not at the stores or at the members that were connecting.

**Fix.** A node with data never founds a cluster, and is never admitted as a new member. A founder also asks every node that has connected to it. The voters
keep a connection to a sole seed, which waits 3 s for one before it founds.

**What remains.** An empty sole seed that no member reaches in that time has the same disk, settings and input as at the first start of a cluster. Only a
flag for founding could separate the two, and every existing installation procedure would fail without it. Two seeds avoid the case.

**Cost.** The first start of a cluster with one seed takes 3 s longer, or 0.6 s on a loopback address.

**A regression of the fix,** found by an independent model that tested membership: the lowest seed of a new cluster joined any cluster that connected to it, such as one whose
removed seed or stopped member had had its address. A `DROP KEYSPACE` in the new cluster then dropped the old one's. A member now invites the node only if it knows its host id, or
if all of the node's seeds are among its own and none is removed. A member of an earlier release cannot tell, and is believed only by a sole seed.

An independent model that tested recovery then showed the same at the former address of a moved seed, which stays in the members' `seeds` but leaves no topology entry. One of the node's
seeds must now also be a member's address, or an address that a seed's name has resolved to only since the member started. Inviting the node whenever some member is down was rejected, because
any outage would reopen the bug. An empty sole seed at a new address without `host_id` then founded a second cluster if all members had started with that address as their seed.
While a member is down, such a node now neither joins nor founds, and `status` names the choices. The cost: a new cluster at a moved seed's former address needs `accept-data-loss`
if it starts during an outage in the old one.

A new cluster of the same name at the address of the sole seed joined the old one. With an unknown `host_id`, the node now waits likewise, and with `replace_address` it never founds a cluster.
Without either it still joins: it has the same disk, settings and input as that seed after a lost disk.

**Tests.** `MovedSoleSeedTest.*`, `EmptySoleSeedTest.*`, `TakeoverTest.SoleSeedWithAnEmptyDiskRejoins`, `TakeoverTest.NodeWithDataButNoMetadataFoundsNoCluster`, `test_node_founds_no_cluster_over_its_old_data`.
For the regression: `TakeoverTest.NewClusterFormsAtTheAddressOfAStoppedMember`, `TakeoverTest.NewClusterFormsAtTheFormerAddressOfAMovedSeed`, `ReusedAddressTest.RemovedSoleSeedFoundsANewCluster`.

## Several empty seeds

**Found by** an independent model that tested the operator's tools. If all seeds lost their disks and started together, the lowest founded a cluster as soon as the others had denied
having one, although members reached them. Only a sole seed waited, and only to a sole seed did the voters keep a connection. So "two seeds avoid the case" held only while one kept its disk.

**Fix.** The voters keep a connection to every seed, every seed asks the nodes that connect to it, and the lowest waits from the time at which all seeds have answered. It is enough that the members reach one seed.

**Cost.** Every new cluster starts 3 s later, or 0.6 s on a loopback address. The simulation omits the wait at the first start of its founder, which keeps the timing of its seeds, and so does
`FormationTest.ThreeNodesAreVotersWhenTheyHaveStarted`, which limits the rest of the start to 1 s.

**Tests.** `TakeoverTest.AllSeedsWithEmptyDisksRejoin*`.

## Several empty seeds at new addresses

**Found by** an independent model that tested the fix above. Two named seeds that returned with empty disks at new addresses founded a second cluster beside four live members.

**Cause.** The voters connect to the addresses from their own start, and members resolved the names again only for a sole seed, or after an earlier move.
The test found a second cause: a seed recorded its contacts only after it had loaded its state, so it never asked a member whose open connection it had accepted before that.

**Fix.** Members also resolve the names while a member is down or suspected, and no seed is up and unsuspected. Waiting for the down mark could outlast the founding delay. A node records contacts before it listens.

**Limits.** Names are resolved once a second. A seed on a loopback address waits only 0.6 s. Seeds that share a range then wait for each other, until `accept-data-loss`.

**Tests.** `TakeoverTest.AllSeedsWithEmptyDisksRejoinAtNewAddresses*`.

## Slow name resolution

**Found by** an independent model that tested the fix above, in three forms:

- With 0.6 s for each name, empty seeds founded a second cluster although members had connected. A member resolved its seeds before it answered, and the timeout of 1 s counted as "no member".
- After one resolver timeout, members resolved the names only every 50 s, even long after the name server had recovered. Moved seeds then founded a cluster.
- An unreachable name server blocked the auxiliary thread, and with it TLS handshakes and logins, for 20 s.

**Fix.** Name resolution has its own thread, so the delay that protected the auxiliary thread is gone. A known `host_id` needs no resolution. A seed waits 10 s for an answer, and founds no cluster while a connected node owes one.

**Cost.** One thread. A node that connects to a new cluster's seed and then loses power delays the founding by up to 10 s.
Seeds without `host_id` wait while the resolution takes longer. Answering from the addresses of the member's start would end that, but would admit another cluster's seeds at addresses that the names have left.

**Tests.** `TakeoverTest.*SlowNameResolution`, `TakeoverTest.*AfterAnEarlierResolverTimeout`, `test_blocked_name_resolution_delays_no_request`.
