# A large log record stopped a change of the core count

**Found by** an independent model that tested the storage engine.

**Symptom.** With more cores and less memory for each, every start failed with "mutation exceeds the commit log segment size".

**Cause.** Unflushed records were appended to the new logs, whose segments shrink with the memory.

**Fix.** Such a record becomes an SSTable, and the peers that may lack it are marked for repair.

**Cost.** That repair.

**Tests.** `RunWritingTest.RetiredRecordAboveTheSegmentSizeBecomesAnSSTable`.
