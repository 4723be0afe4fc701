# A leader with a slow clock folded a part of a batch

**Found by** an independent model that reproduced the leads of an audit.

**Symptom.** A leader whose clock was an hour slow folded at once after its rebuild, and later returned to its first disk. 49 partitions kept half a batch.

**Cause.** A fold waited until the purge horizon had passed the leader's start, and the local clock dated that start.

**Fix.** A [lineage](../../design/counter-lineages.md) folds only shards whose last version it has, so the wait and its clock are gone. A lineage starts only with a verified time; until then another replica leads.

**Tests.** `SlowLeaderTest.BatchCountsAfterIncrementsBesideASlowClock`.
