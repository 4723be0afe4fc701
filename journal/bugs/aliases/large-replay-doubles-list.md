# A large replay can briefly double a list (open)

**Found by** reading the code. It has not been reproduced, and no fix was built.

**Cause.** The replay of a late batch keeps 1 MiB of overriding items for its final write, and stores the rest first. Until the final write brings the tombstone, a copied list element stands beside its loaded version.

**Options.** Each early part could bring the deletions of its rows, or of its lists alone. Both show a part of the batch's statement before the rest, which is a worse anomaly.
Only one atomic write of the whole partition avoids both. The [staged copy](../../../docs/internals/repair.md#large-partitions) of large partitions provides that, but is in a layer above the replay.
