# `compact` skipped purgeable tombstones while a node was down

**Found by** an independent model that tested clocks and purging.

**Symptom.** Nothing was purged in 11 of 12 tables that had one run.

**Cause.** The horizon differs between ranges, and was sampled at 8 tokens of a file.

**Fix.** A requested compaction rewrites every file with a tombstone or an expired cell.

**Cost.** It also rewrites such files if nothing in them is purgeable yet.

**Tests.** `DeletedRangeTest.RequestedCompactionPurgesATombstoneThatNoSampleFinds`.
