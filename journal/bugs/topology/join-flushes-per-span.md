# A join copied nothing for minutes

**Found by** an independent model that tested membership.

**Symptom.** After the first purge round, a node joined four others with 20 small tables under light writes. For more than a minute, `status` showed the same number of
spans left to copy, and the node flushed 700 times.

**Cause.** A gained span in a purged range is discarded before its copy. The discards ran one at a time, and each flushed the memtables, which live writes had filled again.

**Fix.** `RangeRebuilder::discard_gained_spans()` starts all discards of a core together, so that they share one flush. Damaged spans of a node's own ranges are still
discarded one at a time, so that a source that fails stops further discards.

**Cost.** None.

**Test.** `UntrackedDataTest.GainedSpansShareOneFlushAfterAPurgeRound`.
