# A witness with an empty disk verified a rolled-back one

**Found by** an independent model that tested the [fix for lost quorums](lost-quorum-is-rebuilt-silently.md). Release 0.4.0 has the bug too.

**Symptom.** Replica 3 was cut off while replicas 1 and 2 acknowledged writes. Node 1 then started with an empty disk, and node 2 rebooted from an image
from after the cut. All nodes became ready, `status` reported no problem, and `QUORUM` reads missed 184 of 200 writes. With two empty disks, the nodes wait
for `accept-data-loss`.

**Cause.** Only node 1 had observed the later position of node 2, and the reboot removed the position file. The empty node 1 counts as a witness that has
replayed, although it has lost its witnessed positions and its log. So node 2 is verified, and then counts as intact for the rebuild of node 1.

**Fix.** A witness that has lost its disk or its recovery state does not count for a peer, like [one that is down](absent-witness-verifies-disk.md), until it has observed that peer with a verified disk.
It saves the peers for which it has, so neither restarts nor its rebuild end the wait. It also refuses to report through a relay.
It still counts for a node that copies everything anyway. Otherwise two empty nodes would wait for each other's check.

**Cost.** If nodes 1 and 2 had acknowledged no write after the image, the disk of node 2 would be intact, and all three nodes would have the same
state as above. So no rule separates the two runs. With three replicas, a node that reboots while another loses its disk waits for `confirm-disks`,
and so does the rebuild of the empty one. A power loss of the whole cluster that destroys one disk is such a case, but it already waited until that node returned.
A restart that keeps the position file is unaffected, and so is a suspended node for which another replica has a waiver. It does wait if both of its witnesses lose their disks during its absence. `recovery_state` has version 6, and two responses have a further field.

**Tried and dropped.** The same rule for a witness whose disk was found to be an old image, with a further observation so that it learns of that in time.
It made every rebooted node wait beside a single old disk: 90 tests of such rollbacks no longer recovered. And it cannot close the case, because two images of the same moment reveal nothing about each other.
That rule was [added later](damaged-witness-verifies-disk.md) all the same. Two images of one moment remain an open bug.

**Tests.** `EmptyWitnessTest.*`. In `RebootedOldDiskServesNoReads`, 600 of 600 reads were stale. Seven tests that reboot a node beside an emptied one now confirm its disk, and so does the simulation's operator, in runs that have wiped or corrupted a disk.
