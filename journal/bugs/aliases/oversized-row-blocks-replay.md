# An oversized row blocked the replay of a whole batch

**Found by** an independent model that reproduced suspected losses.

**Symptom.** A late batch wrote a small column of a row of 130 MiB. After 40 s, only 17 to 22 of its 30 other rows existed.

**Cause.** Any omitted column failed the read of the overriding items, and the replay applied nothing before that read.

**Fix.** An omitted column matters only if the write changes or deletes it. And if the extension fails, the replay applies the recorded parts, while the alias reads one of their tables.
Applying them unconditionally was rejected: after a switch, a removal that has already read the logs could then discard a batch that has begun.

**Cost.** None. A late change of the oversized column itself still keeps the batch out of the added table, and blocks step 5.

**Tests.** `OverridingItemsTest.RefusesARowWhoseColumnsTheReadHasOmitted` and `FailedAliasBatchTest.NodeWithAWrongClockReplaysOnlyTheRecordedParts`.
