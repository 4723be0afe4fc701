# A witness with an empty disk verifies a rolled-back one (open)

**Found by** an independent model that tested the [fix for lost quorums](lost-quorum-is-rebuilt-silently.md). Release 0.4.0 has the bug too.

**Symptom.** Replica 3 was cut off while replicas 1 and 2 acknowledged writes. Node 1 then started with an empty disk, and node 2 rebooted from an image
from after the cut. All nodes became ready, `status` reported no problem, and `QUORUM` reads missed 184 of 200 writes. With two empty disks, the nodes wait
for `accept-data-loss`.

**Cause.** Only node 1 had observed the later position of node 2, and the reboot removed the position file. The empty node 1 counts as a witness that has
replayed, although it has lost its witnessed positions and its log. So node 2 is verified, and then counts as intact for the rebuild of node 1.

**Candidate fix, not tried.** Do not count a witness that has lost its witnessed positions, as for [one that is down](absent-witness-verifies-disk.md).
That must outlast the witness's restarts and its own rebuild, until it has observed the peer while the peer was verified.

**Its cost.** If nodes 1 and 2 had acknowledged no write after the image, the disk of node 2 would be intact, and all three nodes would have the same
state as above. So no rule separates the two runs. With three replicas, a node that reboots while another has lost its disk would wait for `confirm-disks`,
and so would the rebuild of the empty one. A power loss of the whole cluster that destroys one disk is such a case, and now needs no operator.
A restart that keeps the position file would be unaffected.

**Tests.** `EmptyWitnessTest.KnownIssueRebootedOldDiskServesStaleReads` is an expected failure, in which 600 of 600 reads are stale.
`RebootedIntactDiskServesAllWrites` is its control, and would need `confirm-disks` after the fix.
