# Removed nodes delayed the end of a partition

**Found by** an independent model that tested membership.

**Symptom.** With about 130 removed nodes, a healed partition was noticed after up to 20 s.

**Cause.** The probe of a random node drew from all ids, and was omitted for a removed one.

**Fix.** It draws again.

**Test.** `FailureDetectorTest.RemovedNodesDoNotDelayTheEndOfAPartition`.
