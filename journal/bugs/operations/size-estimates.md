# `system.size_estimates` counted partitions many times

**Found by** an independent model that tested the product.

**Symptom.** A table of 1,000 partitions was reported as about 9,300.

**Cause.** Each token range counted all of every block that it touched, and a block of a small table covers many ranges. A partition also counted once in each run, and each range was rounded up.

**Fix.** The first and last block of a range count in proportion to their tokens. Each SSTable is weighted by how many filters contain a sample of its tokens. A range passes its rounding error to the next.

**Cost.** Up to 65 filter lookups per SSTable and run, for each query of the table. Memtables are still omitted.

**Tests.** `TableStatisticsTest.CountsEachPartitionOnceOverSpansAndRuns`.
