# Static values limited each read to one row

**Found by** an independent model that tested clients. With 64 to 256 KiB of static values, `count(*)` of a partition of 50,000 small rows timed out after 9,000 reads.

**Cause.** Each result repeats the static cells, and they count against its byte limit unless they exceed 256 KiB. The later reads of a query have a limit of 64 KiB, so each returned one row.

**Fix.** The coordinator adds the size of the last result's static cells to that limit. Replicas are unchanged, so those of different releases still return equal results.

**Cost.** One read of a single row for each page of such a partition.

**Test.** `SelectTest.StaticValuesDoNotReduceAReadToOneRow`.
