# A small LIMIT made a scan over static rows time out

**Found by** an independent model that tested clients.

**Symptom.** Over 100,000 partitions with a static value, `SELECT ... WHERE c = 5 LIMIT 1 ALLOW FILTERING` timed out. Without the limit it took 0.6 s.

**Cause.** Replicas count a partition that has only static values in the slice as one row. A query that restricts rows omits it, so each step of the scan advanced by `LIMIT` partitions.

**Fix.** After a step with such a partition, the coordinator asks for at least 1,024 rows, as it does after residual rows. Replicas are unchanged.

**Cost.** The last step can read up to 128 KiB that the page does not need.

**Test.** `ClientAvailabilityTest.ScanWithALimitSkipsStaticRowsInFewSteps`.
