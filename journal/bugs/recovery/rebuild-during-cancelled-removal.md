# A rebuild ignored a replica whose removal was then cancelled

**Found by** an independent model that tested membership changes.

**Symptom.** B lost its disk, and was rebuilt from A while C was being replaced. The replacement was cancelled, and C returned intact. All of 1,000 `QUORUM` reads returned
no row: through C if it had missed the writes, and through B, with all nodes up, if A had.

**Cause.** A node that is being removed was left out of the replicas altogether. It got no repair mark after a stream, a damaged cursor file, a new core count or a
resumption. And the rebuild counted as complete although the only remaining copy of a write could be on that node.

**Fix.** Before a copy, the rebuilder durably marks every replica that is no source. The other places that set marks include nodes that are being removed. Marks alone, as
suggested, leave the second case wrong until C returns. So a rebuild without a dead replica also needs an intact replica in every quorum of the dead one. Otherwise it waits for a
cancellation or for `accept-data-loss`, and the removal waits with it.

That rule alone would call the operator for losses that endanger no write: a range that a suspended node gained, and a corrupt block whose rows the other replicas are known to
have. Such a loss is recorded as `is_redundant`, and its node counts as intact for its own copy. The member is appended in `recovery_state`, and is false in older files.

**Cost.** With three replicas, one lost disk and one dead node, removing or replacing the dead node no longer releases the rebuild by itself. Two of three copies are gone, so
the operator must accept that.

**Tests.** `RebuildDuringRemovalTest.*`.
