# The simulation gave a new member the disk of a removed one

**Found by** the simulation, in seed 2330 of an earlier commit. That seed passes on later commits, so a test repeats its steps.

**Symptom.** A node was decommissioned, lost its disk, and joined again under another id. A rollback then restored a copy from before the removal. In the test, the node
exits at every start, and the injector reports `no verification after a rollback`.

**Cause.** The injector kept its copies by machine, not by member. The server is right: it learns of the removal before it serves, and exits with
`this node has been removed from the cluster`. The new member is unaffected, and starts again from its own disk.

**Fix.** The injector restores no copy of a removed member if the disk has been wiped or corrupted since. The node then only loses power. A removed node whose disk
is intact is still rolled back. No check and no random draw has changed.

**Cost.** None for the server.

**Tests.** `ReadmittedNodeTest.InjectorRestoresNoDiskOfTheRemovedMember`. For the server's behavior: `ReadmittedNodeTest.DiskOfTheRemovedMemberIsRefusedAndSupersedesNoMember`.
