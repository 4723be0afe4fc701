# A cancelled replacement left the feature level raised

**Found by** the simulator, with seed 139718.

**Symptom.** The last node of the earlier release was being replaced, and the replacement was cancelled. That node was then refused until it was upgraded.

**Cause.** The check for a higher level skipped nodes that are being removed, although a cancellation returns them.

**Fix.** The level does not rise while a node is being removed.

**Cost.** An upgrade beside a dead node ends with its removal, instead of at its start.

**Test.** `LogClientTest.FeatureLevelWaitsForTheEndOfARemoval`.
