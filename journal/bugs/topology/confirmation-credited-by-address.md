# An empty node waited for the member at its former address

**Found by** the simulation: seeds 70734 and 73652 at 21aa0b07.

**Symptom.** A member started with an empty disk at a new address. It waited for ever for a member that was up, at the address that the waiting node had had before.

**Cause.** The fence credited each confirmation to the member with the greatest address claim for the responder's address. An empty node makes its own claim only after the fence, so its earlier
claim could be the greatest: after a clock step, or if two nodes had swapped addresses and returned.

**Fix.** The response names its sender. Making each claim greater than the others for its address was rejected, because a node that returns to its own address makes no claim.

**Test.** `ReusedAddressTest.EmptyNodeCountsTheMemberAtItsFormerAddress`.
