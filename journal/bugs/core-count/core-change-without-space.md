# A change of the core count without space could not be undone

**Found by** an independent model that tested the storage engine.

**Symptom.** On a disk that was 75% full, the node started with neither the new nor the old count.

**Cause.** The stores were retired without a check, and one is removed only when its copy is complete.

**Fix.** The node first compares the free space with the largest store and a margin, and exits with the required amount.

**Cost.** A move that would barely fit is refused. If another writer fills the disk during the move, the operator must still free space.

**Tests.** `CoreCountTest.MoveWithoutSpaceIsRefusedBeforeAnythingChanges`.
