# A bulk load stayed at its least limit for 0.4 s after the round trip had grown

**Found by** `BulkLoadTest.LimitRisesWhileTheCoresHaveTimeLeft`, which passed with 18,907 writes/s and failed with 17,247 after unrelated changes. It requires 18,000.

**Cause.** A lookup counts as late at twice the fastest one of the previous 100 ms. When the round trip grew, that threshold followed, but the average of late lookups still had those of the old threshold, and only halved in each window.

**Fix.** The average is reset when even the fastest lookup took over twice the old threshold. A slow disk cannot cause that while any lookup hits the cache, and a busy core is found by its load.
Eight seeds then had 29,300 to 31,500 writes/s.
