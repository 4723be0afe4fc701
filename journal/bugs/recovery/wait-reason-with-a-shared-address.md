# A wait reason gave two replicas the same name

**Found by** the simulation: seed 5302 at 72a99f94.

**Symptom.** `status` said "replica 10.0.2.2:7000 has lost its observations of this disk together with its data; replica 10.0.2.2:7000 is down". The simulated operator blamed both, and one had lost no disk.

**Cause.** A member that is down keeps its last address, which another member had taken. The wait itself was right: the second member had returned to an old disk.

**Fix.** The messages of recovery add the host id to an address that two members share.

**Test.** `ReusedAddressTest.WaitReasonsDistinguishTwoMembersWithOneAddress`.
