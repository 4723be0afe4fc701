# A superseded disk with a damaged identity file became the member again

**Found by** seed 34 of the simulation, at `bb5ba901`. A copy had taken over a node, and then stopped. The original started and served without the operator's command. It then noticed its lost writes and copied them. Its new claim locked out the successor's disk, which may have the only copy of writes at `ONE`.

**Cause.** The original had saved the copy's address claim in its metadata. Its own claim was only in the identity file, and a node that replaced that file took the claim in the metadata for its own.

**Fix.** A replaced identity file owns no claim.

**Cost.** With that file damaged, a node that has ever moved fences its predecessor again. If it also starts on another machine and address, it waits for `accept-data-loss`.
The simulated operator gives that command to a copy whose identity file was corrupted, and to a superseded original only after checking that it waits. Without it, 1 of 120 seeds with only clones, corruption, address changes and kills failed with `is not verified`. A second copy of the claim would remove the wait.

**Tests.** `ReplacedMachineTest.StaysSupersededWithADamagedIdentityFile` and `DoesNotLockOutItsSuccessorAfterRebuildingItsIdentityFile`. `SuccessorStartsWithADamagedIdentityFile` checks that the latest disk needs no operator on its own machine.
