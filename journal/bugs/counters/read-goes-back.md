# The manual let a quorum read of a counter go back

**Found by** an audit of the documents.

**Symptom.** The manual said that a timed-out increment may be read and then vanish, which the guarantees forbid. No checker compared successive reads.

**Cause.** A fold could hide a version that an earlier process had sent to only one replica. The wait for the purge horizon had closed that, except beside a [slow clock](slow-leader-folds.md).

**Fix.** A process that exits with an unsynced total ends its [lineage](../../design/counter-lineages.md), so that shard is never folded. The sentence is gone.

**Tests.** The seeds and the feature campaign require every quorum read to include what an earlier one has returned, unless it may be deleted. `CounterBatchTest.FoldDoesNotSplitAStatementThatSyncsLate` has the late version.
